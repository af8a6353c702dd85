"""batch_append.py STREAM COUNT LAST_STREAM LAST_TYPE

Prints the body of a gRPC BatchAppend: COUNT appends of 100 KB to STREAM, and then a small one of LAST_TYPE to LAST_STREAM.
"""
import sys
import uuid


def field(number, value):
    head, size = [number << 3 | 2], len(value)
    while size > 127:
        head.append(size & 127 | 128)
        size >>= 7
    return bytes(head + [size]) + value


def new_id():
    return field(1, field(2, str(uuid.uuid4()).encode()))


def append(stream, event_type, size):
    """A BatchPart of kurrent.proto, with its frame."""
    properties = {b"type": event_type.encode(), b"content-type": b"application/octet-stream"}
    event = new_id() + b"".join(field(2, field(1, key) + field(2, value)) for key, value in properties.items()) + field(4, b"x" * size)
    target = field(1, field(3, stream.encode())) + field(4, b"")
    is_last = bytes([4 << 3, 1])
    part = new_id() + field(2, target) + field(3, event) + is_last
    return b"\0" + len(part).to_bytes(4, "big") + part


for _ in range(int(sys.argv[2])):
    sys.stdout.buffer.write(append(sys.argv[1], "bulk", 100_000))
sys.stdout.buffer.write(append(sys.argv[3], sys.argv[4], 1))
