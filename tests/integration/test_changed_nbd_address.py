"""`cluster join` after the nbd_address of a TLS gateway has changed to a name of the same host."""

from harness.client import Client
from harness.deployment import run_deployment
from harness.scenarios import try_write
from test_hypervisor_settings import attach_through_relay


def test_guest_survives_a_new_name_of_its_gateway(scratch_directory):
    with run_deployment(scratch_directory) as deployment:
        for role, count in (("metadata", 3), ("storage", 11), ("worker", 1), ("gateway", 1)):
            deployment.append_nodes(role, count)
        inventory = deployment.inventory_path.read_text()
        address = f"{deployment.network}.16:10810"
        listen_address = f"{deployment.network}.200:10810"  # On the network of the hypervisors.

        def deploy_address(command, nbd_address):
            deployment.inventory_path.write_text(inventory.replace(
                f"nbd_address={address}",
                f"nbd_address={nbd_address} nbd_listen_addresses={listen_address} "
                "nbd_tls=required"))
            deployment.deploy_inventory(command)

        deploy_address("init", listen_address)
        deployment.run("volume", "create", "vm", "--size", "1M")
        guest = Client(attach_through_relay(deployment, "vm"))
        guest.write(0, b"data")

        deploy_address("join", "localhost:10810")
        deployment.restart_gateways()

        assert try_write(guest, 120) == "ok"
