# A gateway with an old view stalled although 13 hosts worked

- **Found by:** a model checking recorded histories.
- **Symptom:** A gateway that was cut from the cluster group's leader never used three nodes that had returned, and
  stalled when a fourth stopped.
- **Cause:** Placement preferred a node that failed every request to one that the view called down.
- **Fix:** A node that fails its probe is excluded, and the nodes that are down in the view are probed in its place.
- **Test:** `StaleViewTest.GatewayThatIsCutFromTheClusterLeaderUsesReturnedNodes`, which fails without the fix.
