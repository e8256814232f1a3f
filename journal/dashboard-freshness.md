# The dashboard's stale figures

## Problem

With the serving node stopped by SIGSTOP for 15 s, the page still showed `ok`, "21 of 21 up" and a
latency of 0.00 ms. It marked figures only when a request failed, and a request to a frozen process
does not fail. Its latency divided by the completed requests, so a stall looked like idleness. It
could not list the busiest volumes, or those of a gateway.

## Staleness

| Option | Result |
|---|---|
| A short request timeout | Rejected. An abandoned request keeps one of the server's 16 operation slots for up to 30 s, so retries during an outage would starve other API clients. |
| One age for the page | Rejected. Without a quorum the status is current and the nodes are not. |
| An age for each section, checked by a timer | Chosen. No request has to end. |

A section is stale 6 s after its reload was due. Less would make the health alternate between
`unavailable` and `unknown`, because a status without a quorum takes 5 s. While the status is stale
or shows no quorum, the dependent sections are stale and send nothing.

## Stalls

Counters of completions cannot tell a stall from idleness, and the health explains only the stalls
whose cause it knows. So a gateway counts the requests in flight for each volume and operation, and
keeps the time of the last progress. That adds no clock read, lock or atomic read-modify-write to a
request. That missed [one stuck request](bugs/monitoring-gaps.md).

## Traffic

The page used to subtract two scrapes of `/v1/metrics`, timed by the browser. One silent gateway
delays a scrape by up to 5 s, which distorts the rates of all others. `/v1/top` times each node's
samples itself and already ranks volumes, so it gained totals, and `gateways_only` to query 128
nodes instead of 7,650. Each open tab then makes the server fetch the counts of every open volume
twice in 2 s. That cost was not measured with 40,000 open volumes.

## Search and size

The server filters, and the page holds 10 rows. Ranking the exact match on the server would break the
API's order by name, and `GET /v1/volumes/NAME` may scan a map, so the page makes a second listing
from just before the name, if the name sorts after the first page.

Measured on a busy 32-core machine, with 40,000 volumes and 74 nodes:

| Operation | Time |
|---|---|
| A listing by name or by gateway, 3 runs each | 0.07 to 0.09 s |
| The browser's long tasks over 17 s, with the list of nodes extended to 7,650 | 4 tasks of 92 to 147 ms |
