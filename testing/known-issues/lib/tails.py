"""tails.py URL STREAM SLOW EVENTS SECONDS

Opens SLOW tails that read 100 KB a second, and then a fast one. Prints how many of the first EVENTS that one got within SECONDS.
"""
import socket
import sys
import threading
import time
from urllib.parse import urlsplit

url, stream = urlsplit(sys.argv[1]), sys.argv[2]
slow, events, seconds = map(int, sys.argv[3:])


def open_tail(buffer_bytes):
    tail = socket.socket()
    tail.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes)
    # As on a real network. With the loopback's segments, the node's socket would take megabytes at once.
    tail.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    tail.connect((url.hostname, url.port))
    tail.sendall(f"GET /v1/streams/{stream}/events HTTP/1.1\r\nHost: {url.netloc}\r\nAccept: text/event-stream\r\n\r\n".encode())
    return tail


def read_slowly(tail):
    while part := tail.recv(10_000):
        time.sleep(len(part) / 100_000)


for _ in range(slow):
    threading.Thread(target=read_slowly, args=[open_tail(16 << 10)], daemon=True).start()
fast = open_tail(1 << 20)
lines, got, end = fast.makefile("rb"), 0, time.monotonic() + seconds
try:
    while got < events and (left := end - time.monotonic()) > 0:
        fast.settimeout(left)
        got += next(lines).startswith(b"data:")
except socket.timeout:
    pass
print(got)
