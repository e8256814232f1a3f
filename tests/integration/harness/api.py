"""A client of the HTTPS API of a local cluster, which verifies the server's certificate."""

import http.client
import json
import re
import ssl
from dataclasses import dataclass
from typing import Any

from harness.cluster import Cluster
from harness.waiting import TIMEOUT_SECONDS

API_PORT = 7480


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    text: str


class ApiClient:
    def __init__(self, cluster: Cluster, token_name: str = "admin",
                 node_name: str = "metadata-0") -> None:
        credentials = cluster.directory / "credentials"
        self.host = cluster.get_nodes()[node_name]["host"]
        self.url = f"https://{self.host}:{API_PORT}"
        self.token = (credentials / f"{token_name}.token").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=credentials / "authority.crt")

    def create_connection(self) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(self.host, API_PORT, timeout=TIMEOUT_SECONDS,
                                           context=self.tls_context)

    def send_request(self, method: str, path: str, body: str | bytes | None = None,
                     headers: dict[str, str] | None = None) -> Response:
        """`headers` replaces the Authorization header."""
        connection = self.create_connection()
        try:
            connection.request(method, path, body, headers if headers is not None
                               else {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read().decode())
        finally:
            connection.close()

    def call(self, method: str, path: str, **parameters: object) -> Any:
        """Sends `parameters` as the body, requires success, and returns the JSON of the result."""
        response = self.send_request(method, path, json.dumps(parameters) if parameters else None)
        assert response.status in (200, 204), f"{method} {path}: {response.status} {response.text}"
        return json.loads(response.text) if response.text else None

    def get_metrics(self) -> dict[str, float]:
        """Returns the value of each series, such as 'caldera_health{state="ok"}'."""
        text = self.send_request("GET", "/v1/metrics").text
        return {series: float(value) for series, value in re.findall(r"(?m)^(\w.*) (\S+)$", text)}
