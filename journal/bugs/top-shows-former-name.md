# `top` showed a renamed volume's load under its former name

Found by a model testing volume management (volumes 15).

**Cause.** A gateway reports the name that it got when it opened the volume.

**Fix.** `top` resolves the reported identifiers at the shards. The gateway's name remains if it runs release 0.2.0, or if the
shard does not answer within 2 s, so that an outage is still reported.

**Test.** `test_top_shows_the_new_name_of_a_volume`.
