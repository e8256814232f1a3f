add_caldera_module(simulation caldera_gateway caldera_management caldera_metadata caldera_storage
                   caldera_test_support caldera_worker)
add_executable(cluster_simulation main.cc)
target_link_libraries(cluster_simulation PRIVATE caldera_simulation)

if(CMAKE_BUILD_TYPE STREQUAL "Release")
  # The rare paths that the fixed seeds must reach.
  set(required_counters
      client.write_fenced client.write_on_older_connection client.write_with_unknown_outcome
      client.write_without_space commit.FENCED commit.OUT_OF_ORDER commit.REJECTED
      log.closing_silent_session log.damaged_fragment_found log.raft_checkpoint_installed
      log.raft_log_repairing log.raft_replica_discarded operation.metadata_change
      node.exit_after_failed_write node.metadata_disk_damaged node.storage_disk_damaged
      log.NBD_connection_forwarded operation.atomic_snapshot operation.diff
      operation.limit operation.move operation.rename rpc.flatten.conflict rpc.flatten.ok
      operation.drain process.journal_hedges rpc.commit.session_closed rpc.compact.conflict
      rpc.compact.ok rpc.destage.fenced rpc.read.not_found rpc.repair.ok operation.cancel_drain
      audit.1_storage_hosts audit.3_storage_hosts audit.metadata_hosts audit.rack client.lost_block
      fault.temporary_old_metadata_majority operation.force_quorum
      client.read_without_cells client.surviving_block fault.finalize_upgrade node.disk_returned
      fault.temporary_blank_metadata_disks fault.temporary_old_metadata_disks
      network.late_request network.late_response fault.empty_disk_in_job fault.reordered_map_loads
      lasting_fault.cut_links lasting_fault.hung_disk lasting_fault.restart_loop
      log.ranges_narrowed rpc.retain_sources.ok process.retained_source_reads
      operation.handover operation.revoke_client guest.cancelled_migration guest.delayed_request
      guest.direct_crash guest.displaced_start guest.duplicate_start guest.handover guest.kill
      guest.migration guest.read_refused guest.release_by_disconnect guest.revocation
      guest.reversed_handover guest.takeover_by_new_client guest.write_refused
      fault.rollback_of_witnessed_commit log.commits_replayed_from_witnesses
      log.restarting_without_absent_replicas)
  add_test(NAME cluster_simulation
           COMMAND cluster_simulation --seeds 1-1250 --require ${required_counters})
else()
  add_test(NAME cluster_simulation COMMAND cluster_simulation --seeds 1-40)
endif()
