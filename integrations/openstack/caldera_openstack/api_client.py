"""A client of Caldera's HTTPS API. It needs only the standard library."""

import http.client
import json
import ssl
import threading
import time
import uuid
from collections.abc import Sequence
from http import HTTPStatus
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

# A server runs this many operations at once.
MAX_CONCURRENT_CALLS = 16
CONNECT_TIMEOUT_SECONDS = 5
# A server answers within 30 s.
RESPONSE_TIMEOUT_SECONDS = 40
MIN_RETRY_DELAY_SECONDS = 0.1
MAX_RETRY_DELAY_SECONDS = 2.0


class ApiError(Exception):
    """`code` is one of docs/api.md. After `unavailable`, a change may still take effect."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{message} ({code})")
        self.code = code


class ApiClient:
    """Thread-safe. It repeats a request at the next server until one answers, and each change
    takes effect once."""

    def __init__(self, urls: Sequence[str], authority_certificate: str, token_path: Path,
                 timeout_seconds: float) -> None:
        self._servers = [urlsplit(url) for url in urls]
        if not urls or any(server.scheme != "https" or not server.hostname
                           for server in self._servers):
            raise ValueError(f"expected URLs of the form https://HOST:PORT, but got {list(urls)}")
        self._tls_context = ssl.create_default_context(cadata=authority_certificate)
        self._token_path = token_path
        self._timeout_seconds = timeout_seconds
        self._server_index = 0
        self._call_slots = threading.Semaphore(MAX_CONCURRENT_CALLS)

    def call(self, method: str, path: str, **parameters: object) -> Any:
        """Returns the JSON result, or None. Parameters that are None are omitted."""
        body = {name: value for name, value in parameters.items() if value is not None}
        # The file is read for each call, so that a new token needs no restart.
        headers = {"Authorization": f"Bearer {self._token_path.read_text().strip()}"}
        if method != "GET":
            headers["Idempotency-Key"] = str(uuid.uuid4())
        with self._call_slots:
            status, text = self._send_until_answered(
                method, f"/v1{path}", json.dumps(body, separators=(",", ":")) if body else None,
                headers)
        result = json.loads(text) if text else None
        if status >= HTTPStatus.BAD_REQUEST:
            raise ApiError(result["error"]["code"], result["error"]["message"])
        return result

    def _send_until_answered(self, method: str, target: str, body: str | None,
                             headers: dict[str, str]) -> tuple[int, bytes]:
        deadline = time.monotonic() + self._timeout_seconds
        delay_seconds = MIN_RETRY_DELAY_SECONDS
        failed_indexes: set[int] = set()  # These servers have answered with an internal error.
        while True:
            index = self._server_index
            try:
                status, text = self._send_request(index, method, target, body, headers)
                if status == HTTPStatus.INTERNAL_SERVER_ERROR:
                    failed_indexes.add(index)
                    if len(failed_indexes) == len(self._servers):
                        return status, text
                elif status != HTTPStatus.SERVICE_UNAVAILABLE:
                    return status, text
                failure = text.decode(errors="replace")
            except (OSError, http.client.HTTPException) as error:
                failure = str(error)
            self._server_index = (index + 1) % len(self._servers)
            if time.monotonic() >= deadline:
                raise ApiError("unavailable",
                               f"{method} {target} had no result in {self._timeout_seconds} s, "
                               f"last at {self._servers[index].netloc}: {failure}")
            time.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)

    def _send_request(self, server_index: int, method: str, target: str, body: str | None,
                      headers: dict[str, str]) -> tuple[int, bytes]:
        connection = http.client.HTTPSConnection(self._servers[server_index].netloc,
                                                 timeout=CONNECT_TIMEOUT_SECONDS,
                                                 context=self._tls_context)
        try:
            connection.connect()
            connection.sock.settimeout(RESPONSE_TIMEOUT_SECONDS)
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()
