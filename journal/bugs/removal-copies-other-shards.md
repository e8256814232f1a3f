# The removal of a shard copies an image of another shard into each clone

**Found by** a model testing plain use. Six unwritten clones of a 20 MiB image in the remaining shard took 120 MiB after the removal of their own shard.

**Cause.** A moved clone inherits from its former map, and a flattening copies from all ancestors. The admission of the removal counts these copies.

**Open, not tried.** A partial flattening could stop at the image, but its base must be in the map's own shard. Another base needs the former map's pin to be handed over between three shards,
and through their recoveries. Handing it over at the move, as for a map that an earlier move has created, would cover only clones without any write.

**Test.** `known_issues/test_removal_copies_other_shard.py`.
