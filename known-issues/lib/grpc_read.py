"""URL STREAM: reads a stream over the KurrentDB gRPC API, by way of curl, and prints the bytes of the answers."""
import struct, subprocess, sys


def field(number, value=b""):
    """Only for values of under 128 bytes."""
    return bytes([number << 3 | 2, len(value)]) + value


url, stream = sys.argv[1:]
from_the_start = field(1, field(1, field(3, stream.encode())) + field(3))
count = bytes([5 << 3, 100])
request = field(1, from_the_start + count + field(9, field(2)))
subprocess.run(
    ["curl", "-s", "--noproxy", "*", "-m", "20", "--http2-prior-knowledge", "--data-binary", "@-",
     "-H", "content-type: application/grpc", "-H", "te: trailers", url + "/event_store.client.streams.Streams/Read"],
    input=struct.pack(">BI", 0, len(request)) + request)
