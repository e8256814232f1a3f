"""The contents of a volume under test.

Each block is divided into fields, at offsets that are not sector aligned. A request covers whole
fields, and a write fills each with a stamp of its identifier and of the field's index in the
volume. The bytes of a read therefore name the writes that produced them.
"""

import struct

BLOCK_SIZE = 4096
FIELD_OFFSETS = (0, 1000, 2049, 3583)
FIELDS_PER_BLOCK = len(FIELD_OFFSETS)

# The values of a field, other than the positive identifier of a write.
ZERO = 0
CORRUPT = -1

# The size is odd, so that two exchanged sectors of one field differ.
STAMP = struct.Struct("<QIx")


def get_byte_offset(field_index: int) -> int:
    block_index, index_in_block = divmod(field_index, FIELDS_PER_BLOCK)
    return block_index * BLOCK_SIZE + FIELD_OFFSETS[index_in_block]


def get_byte_count(fields: range) -> int:
    return get_byte_offset(fields.stop) - get_byte_offset(fields.start)


def get_block_fields(first_block: int, block_count: int = 1) -> range:
    return range(first_block * FIELDS_PER_BLOCK, (first_block + block_count) * FIELDS_PER_BLOCK)


def encode_field(value: int, field_index: int, size: int) -> bytes:
    if value == ZERO:
        return bytes(size)
    return (STAMP.pack(value, field_index) * (size // STAMP.size + 1))[:size]


def encode_fields(value: int, fields: range) -> bytes:
    return b"".join(encode_field(value, index, get_byte_offset(index + 1) - get_byte_offset(index))
                    for index in fields)


def decode_fields(data: bytes, fields: range) -> tuple[int, ...]:
    """Returns the value of each field, which is CORRUPT unless all of its bytes are as written."""
    base = get_byte_offset(fields.start)
    values = []
    for index in fields:
        content = data[get_byte_offset(index) - base:get_byte_offset(index + 1) - base]
        value = STAMP.unpack_from(content)[0]
        values.append(value if content == encode_field(value, index, len(content)) else CORRUPT)
    return tuple(values)
