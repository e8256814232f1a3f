# A node could not start once its listed metadata nodes were replaced

Known from the design of [metadata layouts](../metadata-layouts.md).

**Cause.** Only running processes knew the new addresses.

**Fix.** A node stores the cluster group's addresses that its configuration lacks, and tries them after the configured ones. The file
names the configured list, and is ignored once that changes, so that an operator can still point a node at a recovered cluster.

**What remains.** A node that was stopped during all replacements cannot know an address. A command stores nothing, and fails with the list.

**Test.** `test_nodes_restart_after_all_listed_metadata_nodes_are_replaced`.
