"""An NBD connection that records its requests."""

import itertools
import time

from harness.cluster import Cluster
from promises.fields import ZERO, decode_fields, encode_fields, get_byte_count, get_byte_offset
from promises.history import SUCCEEDED, Connection, Interval, Request, VolumeHistory
from promises.nbd_client import Command, ExportRefusedError, NbdClient

# The cookie of a write is also its value, so it is unique across volumes.
COOKIES = itertools.count(1)


class Recorder:
    """Appends to `requests`. After the connection is lost, its methods have no effect."""

    def __init__(self, client: NbdClient, requests: list[Request]) -> None:
        self.is_open = True
        self.has_failed_request = False
        self._client = client
        self._requests = requests
        self._in_flight: dict[int, Request] = {}

    def send_request(self, command: Command, fields: range) -> None:
        if not self.is_open:
            return
        cookie = next(COOKIES)
        payload = encode_fields(cookie, fields) if command == Command.WRITE else b""
        values = () if command == Command.READ else (cookie if payload else ZERO,) * len(fields)
        request = Request(command, fields, values, time.monotonic())
        self._requests.append(request)
        self._in_flight[cookie] = request
        try:
            self._client.send_request(cookie, command, get_byte_offset(fields.start),
                                      get_byte_count(fields), payload)
        except OSError:
            self.close()

    def receive_replies(self, max_in_flight_count: int = 0) -> None:
        """Waits until at most `max_in_flight_count` requests are in flight."""
        try:
            while len(self._in_flight) > max_in_flight_count:
                self._record_reply(*self._client.receive_reply())
        except OSError:
            self.close()

    def close(self) -> None:
        """The outcome of the requests in flight stays unknown."""
        self.is_open = False
        self._client.close()
        while self._in_flight:
            self._in_flight.popitem()[1].end_time = time.monotonic()

    def _record_reply(self, cookie: int, error: int, data: bytes) -> None:
        request = self._in_flight.pop(cookie)
        request.end_time = time.monotonic()
        request.outcome = error
        if error != SUCCEEDED:
            self.has_failed_request = True
        elif request.command == Command.READ:
            request.values = decode_fields(data, request.fields)


def connect_client(cluster: Cluster, uri: str) -> NbdClient:
    return NbdClient(uri, cluster.directory / "credentials/authority.crt")


def record_connection(cluster: Cluster, uri: str, history: VolumeHistory,
                      attachment_index: int = 0) -> Recorder | None:
    """Adds a connection to `history`. Returns None if it fails or is refused."""
    start_time = time.monotonic()
    try:
        client, refusal = connect_client(cluster, uri), None
    except ExportRefusedError as error:
        client, refusal = None, str(error)
    except OSError:
        return None
    connection = Connection(attachment_index, Interval(start_time, time.monotonic()), refusal)
    history.connections.append(connection)
    return Recorder(client, connection.requests) if client else None
