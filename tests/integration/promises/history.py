"""What clients sent and received. All times are seconds on one monotonic clock.

A start time is taken before the operation is sent and an end time after its result has arrived,
so a recorded interval contains the real one.
"""

from dataclasses import dataclass, field

from promises.nbd_client import Command

# The outcomes of a request, other than a positive NBD error number.
SUCCEEDED = 0
UNKNOWN = -1

MODIFYING_COMMANDS = (Command.WRITE, Command.TRIM, Command.WRITE_ZEROES)


@dataclass(slots=True)
class Interval:
    start_time: float
    end_time: float


@dataclass(slots=True)
class Request:
    """`values` has an element for each of `fields`: what was written, or what a read returned."""

    command: Command
    fields: range
    values: tuple[int, ...] = field(repr=False)
    start_time: float
    end_time: float = float("inf")
    outcome: int = UNKNOWN


@dataclass
class Connection:
    """`refusal` is the server's message if it rejected the URI."""

    attachment_index: int
    handshake: Interval
    refusal: str | None = None
    requests: list[Request] = field(default_factory=list)


@dataclass
class Difference:
    """The result of `snapshot diff`: for each changed block, whether it is reported as zero."""

    base: "Snapshot"
    is_zero_by_block: dict[int, bool]


@dataclass
class Snapshot:
    """`reads` returned its contents later. `copies` are the volumes that started with them."""

    name: str
    creation: Interval
    reads: list[Request] = field(default_factory=list)
    differences: list[Difference] = field(default_factory=list)
    copies: dict[str, "VolumeHistory"] = field(default_factory=dict)


@dataclass
class VolumeHistory:
    """`forced_attaches[i]` revoked attachment i, and created attachment i + 1."""

    connections: list[Connection] = field(default_factory=list)
    forced_attaches: list[Interval] = field(default_factory=list)
    snapshots: list[Snapshot] = field(default_factory=list)
    is_shared: bool = False

    def get_requests(self) -> list[Request]:
        return [request for connection in self.connections for request in connection.requests]


@dataclass
class History:
    """Throughout each of `storage_outages`, fewer than 11 storage hosts were reachable.

    The cluster had free space outside of `space_shortages`.
    """

    volumes: dict[str, VolumeHistory] = field(default_factory=dict)
    storage_outages: list[Interval] = field(default_factory=list)
    space_shortages: list[Interval] = field(default_factory=list)
