"""Every route of the OpenAPI document, and the encoding of its parameters."""

import json
import re
from urllib.parse import urlencode

from harness.api import ApiClient
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER

VALUES_BY_TYPE = {"string": "other", "integer": 1, "boolean": True, "array": ["other"]}
PATH_VALUES = {"volume": "vm", "snapshot": "first", "shard": "9"}


def make_minimal_request(method, path, operation):
    query = {parameter["name"]: "vm@first" for parameter in operation.get("parameters", [])
             if parameter.get("in") == "query" and parameter.get("required")}
    target = re.sub(r"{(\w+)}", lambda match: PATH_VALUES.get(match[1], "absent"), path)
    body = None
    if "requestBody" in operation:
        schema = operation["requestBody"]["content"]["application/json"]["schema"]
        body = json.dumps({name: VALUES_BY_TYPE[schema["properties"][name]["type"]]
                           for name in schema.get("required", [])})
    return method.upper(), target + (f"?{urlencode(query)}" if query else ""), body


def test_every_route_answers_with_only_its_required_parameters(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    api = ApiClient(cluster)
    statuses = {}
    for path, operations in api.call("GET", "/v1/openapi.json")["paths"].items():
        for method, operation in operations.items():
            api.send_request("POST", "/v1/volumes", json.dumps({"name": "vm", "size_bytes": MIB}))
            api.send_request("POST", "/v1/volumes/vm/snapshots", '{"name": "first"}')
            response = api.send_request(*make_minimal_request(method, path, operation))
            assert response.status != 500, f"{method} {path}: {response.text}"
            assert not re.search("parameter .* is missing", response.text), f"{method} {path}"
            statuses[f"{method} {path}"] = response.status
    assert len(statuses) > 90
    assert statuses["post /v1/volumes/{volume}/move-to-shard"] == 204
    assert not cluster.get_stopped_node_names()


def test_query_decodes_a_plus_sign_as_a_space(start_cluster):
    api = ApiClient(start_cluster(**SMALL_CLUSTER))
    labels = {"space": "Acme Inc", "plus": "Acme+Inc"}
    for name, value in labels.items():
        api.call("POST", "/v1/volumes", name=name, size_bytes=MIB, labels={"customer": value})
    for name, value in labels.items():
        page = api.call("GET", "/v1/volumes?" + urlencode({"label": f"customer={value}"}))
        assert [volume["name"] for volume in page["items"]] == [name]
