"""The disk of guest.c."""

import struct
from pathlib import Path

from harness.load import run_tool

BLOCK_SIZE = 4096
RECORDS_OFFSET = 256 * BLOCK_SIZE
RECORD_COUNT = 16

LINKER_SCRIPT = "SECTIONS { .all 0x7c00 : { *(.boot) *(.text*) *(.rodata*) } /DISCARD/ : { *(*) } }"


def build_guest_image(path: Path, writes_records: bool) -> None:
    object_path, script_path = path.with_suffix(".o"), path.with_suffix(".ld")
    script_path.write_text(LINKER_SCRIPT)
    run_tool("gcc", "-c", "-m16", "-march=i386", "-O1", "-ffreestanding", "-fno-pie", "-Wall",
             "-Werror", "--param=min-pagesize=0", f"-DWRITES_RECORDS={writes_records:d}",
             Path(__file__).with_name("guest.c"), "-o", object_path)
    run_tool("ld", "-m", "elf_i386", "--oformat=binary", "-T", script_path, object_path, "-o", path)
    run_tool("truncate", "--size=2M", path)


def check_records(data: bytes, committed_count: int) -> None:
    """`data` is the ring, which must hold consecutive records up to at least `committed_count`."""
    numbers = []
    for words in struct.iter_unpack(f"<{BLOCK_SIZE // 4}I", data):
        assert words == tuple(words[0] * (index + 1) for index in range(len(words)))
        numbers.append(words[0])
    last_number = max(numbers)
    assert last_number >= committed_count
    assert numbers == [max(0, last_number - (last_number - index) % RECORD_COUNT)
                       for index in range(RECORD_COUNT)]
