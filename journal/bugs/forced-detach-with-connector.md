# Cinder's forced detach left the dead host as the owner

**Found by** a model, through Cinder's `os-force_detach`. The same model found the other bugs below.

**Symptom.** The volume became `available`, but the former host could still write, and the next instance's writes waited.

**Cause.** The driver had to guess whether a connector belonged to an attachment or to Cinder's own connection on the same host, such as
an image upload. It compared whole connectors, and the administrator's lacks two keys of the stored one.

**Fix.** Cinder's services mark their own connectors, whose clients get the host `HOST/cinder`. A forced detach then names an attachment by its host alone, [apart from older callers](unmarked-connection-revokes-instance.md).
Ignoring the two keys would have let the end of an upload revoke an instance on that host.

| Further bug | Fix |
|---|---|
| After `cinder-volume` died in an image copy, its device stayed the owner, and the volume could not be deleted. | `clear_download` removes the device and revokes its client. A deletion or a revert revokes all clients of Cinder itself. |
| One API server with a full audit disk failed every change. | It answers 500, as documented, and the client then tries each other server once. |
| A group of 350 volumes exceeded the request's size. | The JSON has no spaces. |

**Tests.** In `tests/openstack`: `test_forced_detach_with_a_connector_revokes_its_host`, `test_volume_is_deleted_after_its_copy_was_interrupted`,
`test_server_with_a_full_audit_disk_is_skipped` and `test_group_of_350_volumes_gets_a_snapshot`. `test_host_keeps_its_access_until_its_last_detach`
now uses Cinder's real connector instead of a literal one.
