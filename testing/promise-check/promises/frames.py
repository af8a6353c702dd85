"""The native port, spoken to by hand: bad frames, and a newcomer at a port that is full."""
import asyncio, struct
from asyncio import ensure_future, sleep
from episodes import standalone
from limits import flood

PROMISE = 132
HELLO = b"SLFT\x08\x00" + bytes(16) + bytes(3)  # version 8, a client, of any cluster and for any node, with no token


def frame(payload, damage=0):
    crc = 0xFFFFFFFF
    for byte in payload:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return struct.pack(">II", len(payload), crc ^ 0xFFFFFFFF ^ damage) + payload


async def greet(node):
    """Returns the connection, or None if the node has not replied in 10 s."""
    try:
        async with asyncio.timeout(10):
            reader, writer = await asyncio.open_connection(node.ip, node.cluster.port)
            writer.write(frame(HELLO))
            reply = await reader.readexactly(struct.unpack(">II", await reader.readexactly(8))[0])
            return (reader, writer) if reply.startswith(b"SLFT") else None
    except (OSError, EOFError):
        return None


async def last_words(reader, seconds):
    """All that comes before the node closes the connection, or None if it stays open."""
    try:
        return await asyncio.wait_for(reader.read(), seconds)
    except TimeoutError:
        return None


@standalone
async def bad_frames_and_a_full_port(o):
    async with o.aside(heap_mib=256) as o:
        node, stream = o.node(), await o.own_stream(3, recorded=False)
        bystander = await greet(node)
        for what, sent in {"fails its checksum": frame(b"\x01\x01", damage=1), "is too long": struct.pack(">II", 1 << 30, 0), "does not decode": frame(b"\xff\xff")}.items():
            reader, writer = await greet(node)
            writer.write(sent)
            said = await last_words(reader, 5)
            o.finding(PROMISE, said and len(said) > 20, f"after a frame that {what}, the node said {said}, where it must give a reason and close the connection")
        o.finding(PROMISE, await last_words(bystander[0], 0.5) is None, "a bad frame ended another connection")
        for what, first in (("anonymous", b""), ("greeted", frame(HELLO))):
            filling = ensure_future(flood(node, 6000, first, seconds=6, port=0))  # this heap takes 4,096
            await sleep(5)
            o.finding(PROMISE, await greet(node), f"a newcomer was not let into a port that is full of {what} connections")
            o.finding(PROMISE, (await o.post(stream, "replicated", 5, [node]))[0] == 200, f"a replicated stream takes no append beside {what} connections")
            await filling
