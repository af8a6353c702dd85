"""Long streams, whose copies take a connection of their own and are compressed on disk."""
import glob, os, random, shutil, uuid
from asyncio import gather, sleep
from cluster import SetUpFailed, sh
from episodes import episode
from load import path

STREAMS = [f"long/{i}" for i in range(4)]
EVENTS, BATCH = 6000, 200


def data_of(stream, position):
    """Half of the streams compress well."""
    noise = random.Random(f"{stream} {position}").randbytes(1500).hex()
    return noise if stream[-1] in "01" else noise[:100] * 30


async def fill(o, stream):
    for first in range(0, EVENTS, BATCH):
        events = [{"id": str(uuid.uuid4()), "data": data_of(stream, at)} for at in range(first, first + BATCH)]
        if (await o.c.ask("POST", path(stream, "/events"), {"events": events, "expected_position": first}, 60))[0] != 200:
            raise SetUpFailed(f"{stream} could not be filled")


async def verify(o, stream, when):
    position = 0
    while position < EVENTS:
        status, reply = await o.c.ask("GET", path(stream, f"/events?from={position}&limit=1000"), seconds=60)
        if not o.finding((1, 36), status == 200 and reply["events"], f"{when}, {stream} cannot be read at {position}: {status} {reply}"):
            return
        got = [(event["position"], event["data"]) for event in reply["events"]]
        o.finding(15, got == [(at, data_of(stream, at)) for at in range(position, position + len(got))], f"{when}, {stream} has other events from {position} on")
        position += len(got)


async def wave_during(o, harm, factor, onto):
    c = o.c
    wave = (await c.ask("POST", "/v1/waves", {"prefix": "long/", "factor": factor, "onto": [node.name for node in onto], "cap_bytes_per_second": 8 << 20}))[1]
    await harm()

    async def done():
        return (await c.ask("GET", f"/v1/waves/{wave['id']}"))[1].get("state") == "done"
    return o.finding(40, await c.until(done, 120, 0.3), f"a wave of long streams did not end within 2 minutes of {harm.__name__}")


@episode
async def long_streams_move_through_faults(o):
    """Each wave leaves them on one node, so that it is the new copy that is read."""
    async with o.aside(nodes=4) as o:
        c, (source, target, *rest) = o.c, o.c.nodes
        await gather(*(fill(o, stream) for stream in STREAMS))
        await o.wave("long", 1, [source])

        async def power_cuts():
            for node in (target, source, target):
                node.set(undo=1)
                await sleep(o.random.uniform(1, 2.5))
                await node.stop()
                node.lose_unflushed_writes(o.random)
                o.finding(27, await o.restart(node), f"{node} did not start after a power cut in a wave: {node.last_words()}")

        async def a_full_disk():
            await sleep(1)
            await sh("mount", "-o", f"remount,size={shutil.disk_usage(rest[0].disk).used + (2 << 20)}", rest[0].disk)
            await sleep(8)
            await sh("mount", "-o", "remount,size=3g", rest[0].disk)
            o.finding(68, rest[0].running, f"a disk that filled up in a wave stopped its node: {rest[0].last_words()}")

        async def nothing():
            pass

        async def flipped_bits():
            tables = glob.glob(f"{rest[0].data}/node/history*")
            for name in tables:
                with open(name, "r+b") as file:
                    at = o.random.randrange(max(1, os.path.getsize(name) // 2))
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 4]), at)
            c.say(f"flipped a bit in each of {len(tables)} tables of {rest[0]}")

        for harm, factor, onto in ((power_cuts, 1, [target]), (a_full_disk, 1, rest[:1]), (nothing, 3, [*rest, source])):
            if not await wave_during(o, harm, factor, onto):
                return
            await gather(*(verify(o, stream, f"after {harm.__name__}") for stream in STREAMS))
        await flipped_bits()
        if await wave_during(o, nothing, 1, rest[:1]):
            await gather(*(verify(o, stream, "once only the damaged copy was left") for stream in STREAMS))
