# A busy volume's usage was 0 after its shard's removal

**Found by** a model testing the reported figures. A volume of 16 MiB still showed `used_bytes` 0 after 45 s.

**Cause.** A moved volume's figures include those of its former map, which the flattening drops. The new map had no measurement, or one that counted those blocks as inherited, and waited up to 10 minutes for a pause of its writes.

**Fix.** The oldest version of a map without a parent owns all of its allocated blocks, whenever they were measured. A map whose parent has changed, or a moved one without a measurement, does not wait for a pause.

If the flattening ended before the first measurement, the figures were still 0 until that. Listings now estimate them from the live blocks of the map's ranges, up to its size. The estimate includes map pages, and no planner uses it.

**Test.** `BusyMovedVolumeTest`.
