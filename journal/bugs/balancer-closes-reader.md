# The balancer failed a tool that read without a relay

**Found by** a model testing guests of release 0.4.0.

**Symptom.** A `--read-only` client got `ENOTCONN` in a healthy cluster, when the balancer returned its volume to a restarted gateway.

**Cause.** A change of the gateway closes all connections. The balancer asked the shard whether the owner has a relay, but a shard knows no readers.

**Fix.** A gateway reports with its request counts whether all connections of a volume have a relay, and the balancer moves only those volumes.
The shard's list of clients cannot replace that: a client stays listed after it has exited.

**Cost.** A volume stays while such a tool is connected, and at a gateway of release 0.4.0.

**What remains.** A tool that connects between the round's sample and its move is still closed. That takes milliseconds, or up to 4 s if a
gateway or a shard does not answer.

**Test.** `test_hot_gateway_keeps_a_volume_while_a_reader_has_no_relay`.
