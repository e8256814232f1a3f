# The removal of a shard copies an image of another shard into each clone

**Found by** a model testing plain use. Six unwritten clones of a 20 MiB image in the remaining shard took 120 MiB after the removal of their own shard.

**Cause.** A moved clone inherits from its former map, and a flattening copies from all ancestors. The admission of the removal counts these copies.

**Open.** A partial flattening could stop at the image, but its base must be in the map's own shard. Another base needs the former map's pin to be handed over between three shards,
and through their recoveries.

**Tried and discarded.** `can_transfer_pin` handed a clone's pin over at the move, as it does for a map that an earlier move has created. Four unwritten clones of a 4 MiB image then stayed empty,
but with one written block each they took 16 MiB again. It also looks unsafe, though no test showed that: a recovery renames only the pins of moves (`rename_move_pin`), so the clone and
its recovered copy would share one pin, and the deletion of either would release the image.

**Test.** `known_issues/test_removal_copies_other_shard.py`.
