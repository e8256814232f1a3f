"""The NBD requests of the recorded load."""

import random

from promises.fields import FIELDS_PER_BLOCK, get_block_fields
from promises.nbd_client import Command
from promises.recorder import Recorder

BLOCK_COUNT = 2048
HOT_BLOCK_COUNT = 8
READ_BACK_BLOCK_COUNT = 256
QUEUE_DEPTH = 16
BURST_REQUEST_COUNT = 64

HOT_PROBABILITY = 0.5
UNALIGNED_PROBABILITY = 0.25
COMMAND_WEIGHTS = {Command.READ: 45, Command.WRITE: 48, Command.TRIM: 3, Command.WRITE_ZEROES: 2,
                   Command.FLUSH: 2}
BLOCK_COUNT_WEIGHTS = {1: 700, 2: 180, 5: 100, 32: 18, 300: 2}


def choose_request(generator: random.Random) -> tuple[Command, range]:
    [command] = generator.choices(list(COMMAND_WEIGHTS), list(COMMAND_WEIGHTS.values()))
    if command == Command.FLUSH:
        return command, range(0)
    [count] = generator.choices(list(BLOCK_COUNT_WEIGHTS), list(BLOCK_COUNT_WEIGHTS.values()))
    is_hot = generator.random() < HOT_PROBABILITY
    first_block = generator.randrange(HOT_BLOCK_COUNT if is_hot else BLOCK_COUNT - count + 1)
    fields = get_block_fields(first_block, count)
    if generator.random() < UNALIGNED_PROBABILITY:
        fields = fields[generator.randrange(FIELDS_PER_BLOCK):]
        fields = fields[:len(fields) - generator.randrange(min(FIELDS_PER_BLOCK, len(fields)))]
    return command, fields


def send_burst(recorder: Recorder, generator: random.Random,
               request_count: int = BURST_REQUEST_COUNT) -> None:
    """Leaves requests in flight. Does not wait if `request_count` is at most QUEUE_DEPTH."""
    for _ in range(request_count):
        recorder.receive_replies(QUEUE_DEPTH - 1)
        recorder.send_request(*choose_request(generator))


def read_all_blocks(recorder: Recorder | None) -> bool:
    """Closes `recorder`, and returns whether every read was answered."""
    if recorder is None:
        return False
    for first_block in range(0, BLOCK_COUNT, READ_BACK_BLOCK_COUNT):
        recorder.send_request(Command.READ, get_block_fields(first_block, READ_BACK_BLOCK_COUNT))
    recorder.receive_replies()
    is_complete = recorder.is_open
    recorder.close()
    return is_complete
