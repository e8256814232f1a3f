# Host names during a DNS outage

## Problem

With nodes named in DNS, writes hung once the DNS server had been down for about two minutes. Idle
connections close after 30 to 60 s, and a new one needed a lookup. Separately, Debian maps a machine's own name to
`127.0.1.1`, so a node listened on loopback only. `HostNameTest` replaces `getaddrinfo()`, and showed both faults.

## Options

| Option | Verdict |
|---|---|
| Use the last address when a lookup fails | Not enough. A dead DNS server makes a lookup hang for seconds, and a connection attempt lasts 1 s. |
| Always use the last address, and refresh it in the background | The first connection after a change of address would always fail. |
| Wait 50 ms for the lookup, then use the last address | Chosen. |
| Store addresses on disk | Rejected: gateways and workers have no durable state. A node that starts still needs DNS. |

The addresses are kept for each name, not each port, and for the whole process, because one thread may need a node that
only another has used. A failover during the outage needs nodes that the process has never contacted, so
each cluster view prefetches its names, one lookup at a time.

The listener uses the wildcard address only for `127.0.1.1`. A name that an operator maps to another loopback
address is meant to be local, and several nodes may then share a port.
