"""`cluster join` after the addresses of a TLS gateway have changed to a name of the same host."""

from harness.client import Client
from harness.deployment import run_deployment
from harness.scenarios import try_write
from test_hypervisor_settings import attach_through_relay


def test_guest_survives_a_new_host_name_of_its_gateway(scratch_directory):
    with run_deployment(scratch_directory) as deployment:
        for role, count in (("metadata", 3), ("storage", 11), ("worker", 1)):
            deployment.append_nodes(role, count)
        inventory = deployment.inventory_path.read_text()
        deployment.roles["gateway-0"] = "gateway"
        port = 11000 + int(deployment.network.rpartition(".")[2])

        def deploy_gateway(command, host, nbd_host):
            deployment.inventory_path.write_text(
                f"{inventory}gateway-0 gateway {host}:{port} nbd_address={nbd_host}:{port + 256} "
                "nbd_tls=required thread_count=1 write_buffer_size=8M\n")
            deployment.deploy_inventory(command)

        deploy_gateway("init", "127.0.0.1", "127.0.0.1")
        deployment.run("volume", "create", "vm", "--size", "1M")
        guest = Client(attach_through_relay(deployment, "vm"))
        guest.write(0, b"data")

        deployment.stop_nodes("gateway-0")  # `cluster join` reports it as new, which starts it.
        deploy_gateway("join", "localhost", "localhost")
        deployment.restart_gateways()

        assert try_write(guest, 30) == "ok"
