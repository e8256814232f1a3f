"""Faults under load. Leaving run_workload() checks the history, the data and the cluster."""

import random
import time

import pytest

from harness.firewall import CAN_PARTITION
from harness.gateway_group import run_gateway_group
from promises import all_features, faults, operations
from promises.full_cluster import fill_cluster
from promises.nbd_client import Command
from promises.request_mix import QUEUE_DEPTH, send_burst
from promises.volume_load import LoadOptions
from promises.workload import run_workload

# Longer than the read lease, the failure detector's timeout and a Raft election.
FAULT_SECONDS = 6
FLAP_COUNT = 50
MAX_FLAPPING_USED_FRACTION = 0.5

FIXED_GATEWAYS = LoadOptions(forced_attach_probability=0)
THREE_STORAGE_NODES = ["storage-0", "storage-1", "storage-2"]
THREE_METADATA_NODES = ["metadata-0", "metadata-1", "metadata-2"]


def parametrize_fault(*fault_list):
    needs_root = pytest.mark.skipif(not CAN_PARTITION, reason="nftables needs root")
    return pytest.mark.parametrize("fault", [
        pytest.param(fault, id=fault.__name__,
                     marks=[needs_root] if fault in faults.NETWORK_FAULTS else [])
        for fault in fault_list])


def inject_tolerated_fault(workload, fault, names):
    """Writes must complete during the fault, and after it."""
    with fault(workload.cluster, names):
        time.sleep(FAULT_SECONDS)
        workload.wait_for_progress()
    workload.wait_for_progress()


@parametrize_fault(faults.kill_nodes, faults.partition_nodes)
def test_flapping_rack_leaks_no_space(start_cluster, fault):
    cluster = start_cluster(racks=5)
    names = [name for name, node in cluster.get_nodes().items() if node["rack"] == "rack-2"]
    generator = random.Random(0)
    with run_workload(cluster) as workload:
        for index in range(FLAP_COUNT):
            with fault(cluster, names):
                time.sleep(FAULT_SECONDS if index % 25 == 12 else generator.uniform(0.1, 0.9))
            time.sleep(generator.uniform(0.1, 0.9))
            assert workload.get_used_fraction() < MAX_FLAPPING_USED_FRACTION
    workload.delete_volumes()


@parametrize_fault(faults.kill_nodes, faults.pause_nodes, faults.drop_sent_packets)
def test_three_nodes_of_any_role_fail(cluster, fault):
    with run_workload(cluster) as workload:
        inject_tolerated_fault(workload, fault, THREE_STORAGE_NODES)
        inject_tolerated_fault(workload, fault, ["storage-3", "metadata-3", "worker-0"])


@parametrize_fault(faults.kill_nodes, faults.pause_nodes, faults.partition_nodes,
                   faults.drop_received_packets)
def test_metadata_leaders_fail(cluster, fault):
    with run_workload(cluster) as workload:
        leaders = faults.get_leader_names(cluster)
        followers = [name for name in cluster.get_node_names("metadata") if name not in leaders]
        inject_tolerated_fault(workload, fault, (leaders + followers)[:3])


@parametrize_fault(*faults.DISK_FAULTS)
def test_three_storage_and_three_metadata_disks_are_damaged(cluster, fault):
    with run_workload(cluster) as workload:
        time.sleep(FAULT_SECONDS)
        with fault(cluster, THREE_STORAGE_NODES + THREE_METADATA_NODES):
            workload.wait_for_progress()
        time.sleep(FAULT_SECONDS)


def test_bit_rot_on_running_storage_nodes_is_repaired(cluster):
    with run_workload(cluster):
        for _ in range(3):
            time.sleep(FAULT_SECONDS / 2)
            faults.flip_bits(cluster, THREE_STORAGE_NODES)


def test_writes_survive_loss_of_gateway_and_three_storage_disks(cluster):
    with run_workload(cluster, FIXED_GATEWAYS) as workload:
        time.sleep(FAULT_SECONDS)
        with faults.erase_disks(cluster, ["gateway-0", *THREE_STORAGE_NODES]):
            for volume in workload.volumes:
                volume.force_attach("gateway-1")
            workload.wait_for_progress()


@parametrize_fault(faults.pause_nodes, faults.partition_nodes, faults.drop_received_packets)
def test_unreachable_gateway_is_fenced(cluster, fault):
    options = LoadOptions(volume_count=1, forced_attach_probability=0,
                          snapshot_interval_seconds=FAULT_SECONDS)
    with run_workload(cluster, options) as workload:
        [volume] = workload.volumes
        stale_reader, stale_writer = volume.connect(), volume.connect()
        with fault(cluster, ["gateway-0"]):
            volume.force_attach("gateway-1")
            for first_field in range(QUEUE_DEPTH):
                stale_reader.send_request(Command.READ, range(first_field, first_field + 1))
            workload.wait_for_progress()
            send_burst(stale_writer, random.Random(0), QUEUE_DEPTH)
        for recorder in (stale_reader, stale_writer):
            recorder.receive_replies()
            recorder.close()


@parametrize_fault(faults.kill_nodes, faults.partition_nodes)
def test_no_write_is_acknowledged_with_ten_storage_hosts(cluster, fault):
    with run_workload(cluster) as workload:
        with fault(cluster, THREE_STORAGE_NODES):
            workload.wait_for_progress()
            with fault(cluster, ["storage-3"]), workload.record_storage_outage():
                # The load is blocked on earlier writes, so new connections send the later ones.
                recorders = [volume.connect() for volume in workload.volumes]
                for recorder in filter(None, recorders):
                    recorder.send_request(Command.WRITE, range(4))
                    workload.start_thread(recorder.receive_replies)
                time.sleep(FAULT_SECONDS)
            workload.wait_for_progress()


def test_all_nodes_crash_at_once(cluster):
    with run_workload(cluster) as workload:
        for _ in range(3):
            with faults.kill_nodes(cluster, cluster.get_node_names()):
                pass
            workload.wait_for_progress()


def test_all_nodes_crash_and_three_of_each_role_return_with_old_disks(cluster):
    damaged_names = THREE_STORAGE_NODES + THREE_METADATA_NODES
    other_names = faults.get_other_names(cluster, damaged_names)
    with run_workload(cluster):
        with faults.roll_back_disks(cluster, damaged_names):
            cluster.kill_nodes(*other_names)
        cluster.start_nodes(*other_names)


def test_faults_of_all_kinds_overlap(cluster):
    isolate_nodes = faults.partition_nodes if CAN_PARTITION else faults.pause_nodes
    with run_workload(cluster) as workload:
        with (faults.roll_back_disks(cluster, ["storage-0", "metadata-0"]),
              faults.erase_disks(cluster, ["storage-1", "metadata-1"]),
              faults.corrupt_running_disks(cluster, ["storage-2"]),
              faults.pause_nodes(cluster, ["storage-3", "worker-0"]),
              isolate_nodes(cluster, ["metadata-2", "gateway-1"]),
              faults.kill_nodes(cluster, ["gateway-0"])):
            time.sleep(FAULT_SECONDS)
        workload.wait_for_progress()


def test_management_operations_overlap_with_faults(start_cluster):
    cluster = start_cluster(**operations.CLUSTER_OPTIONS)
    with (run_gateway_group(cluster), run_workload(cluster, operations.LOAD_OPTIONS) as workload,
          operations.run_operations(workload, random.Random(0))):
        def choose_names(*other_names):
            return [*THREE_STORAGE_NODES, *faults.get_leader_names(cluster)[:3], *other_names]

        inject_tolerated_fault(workload, faults.kill_nodes, choose_names("gateway-0", "worker-0"))
        # The load balancer has no health check, so writes may wait for a paused gateway.
        with faults.pause_nodes(cluster, choose_names("gateway-1", "worker-1")):
            time.sleep(FAULT_SECONDS)


def test_all_features_overlap_with_a_crash_of_the_full_cluster(start_cluster):
    cluster = start_cluster(**all_features.CLUSTER_OPTIONS)
    with (all_features.run_tls_gateway_group(cluster),
          all_features.run_all_features(cluster, random.Random(0)) as workload):
        with faults.terminate_nodes(cluster, ["gateway-0", "metadata-0", "storage-0", "worker-0"]):
            workload.wait_for_progress()
        with fill_cluster(workload), faults.kill_nodes(cluster, cluster.get_node_names()):
            pass
