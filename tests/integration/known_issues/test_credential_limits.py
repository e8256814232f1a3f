"""What a certificate permits beyond its node, or after its revocation."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import BINARY, MIB
from harness.known_issue import check_promise, expect_failure
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER
from test_nbd_verification import (create_revoked_gateway_credentials, receive_tls_option,
                                   replace_gateway)


@expect_failure("a certificate is not bound to the name of a node", is_strict=True)
def test_gateway_cannot_register_with_the_credentials_of_another(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.kill_nodes("gateway-0")
    cluster.set_config_value("gateway-0", "credentials", "../credentials/gateway-1.pem")
    cluster.start_nodes("gateway-0")

    result = cluster.run("node", "wait", "gateway-0", "--timeout", 60, expected_status=None)

    check_promise(result.returncode != 0, "gateway-0 runs with the certificate of gateway-1")


@expect_failure("a relay knows only the authority's certificate", is_strict=True)
def test_relay_refuses_a_revoked_certificate(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    credentials_path = create_revoked_gateway_credentials(cluster)
    uri = cluster.create_attached_volume("vm", MIB)
    with replace_gateway(cluster) as listener, ThreadPoolExecutor() as executor:
        query = executor.submit(receive_tls_option, listener, credentials_path)
        run_tool(BINARY, "relay", "add", "--format=qemu", "--authority",
                 credentials_path.parent / "authority.crt", input=uri)

        check_promise(query.result() == b"", "the revoked server has received the export name")


@expect_failure("the command describes itself", is_strict=True)
def test_audit_record_of_a_command_has_a_verified_origin(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)

    records = [json.loads(line) for path in cluster.directory.glob("logs/*.audit")
               for line in path.read_text().splitlines()]

    assert records
    check_promise(all("peer" in record for record in records), f"no address is in {records}")
