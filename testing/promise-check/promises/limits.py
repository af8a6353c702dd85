"""Overload, slow nodes, order and space."""
import asyncio, collections, contextlib, glob, json, os, struct, uuid
from asyncio import ensure_future, gather, sleep
from cluster import SetUpFailed, now
from episodes import carve_out, episode
from load import path
from operating import MARKED_BYTES, fill

FREED_WITHIN_SECONDS = 400  # retention.md: 240 s for retries, 30 for a round of the streams, 30 for the rewrite, and some to spare


async def flood(node, connections, first, again=b"", seconds=4, port=1):
    """Opens connections, sends something, perhaps over and over, and reads nothing."""
    async def one():
        with contextlib.suppress(OSError):
            _, writer = await asyncio.open_connection(node.ip, node.cluster.port + port)
            try:
                writer.write(first)
                for _ in range(2000 if again else 0):
                    writer.write(again)
                    await writer.drain()
                    await sleep(0)
                await sleep(seconds)
            finally:
                writer.transport.abort()
    tasks = []
    for index in range(connections):
        tasks.append(ensure_future(one()))
        await sleep(0.002 * (index % 10 == 0))
    await asyncio.wait(tasks, timeout=seconds)
    for task in tasks:
        task.cancel()


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


def grpc_call(stream, method):
    fields = {":method": "POST", ":scheme": "http", ":path": method, ":authority": "x", "content-type": "application/grpc", "te": "trailers"}
    block = b"".join(bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in fields.items())
    return frame(1, 4, stream, block) + frame(0, 1, stream, bytes(5))


@episode
async def hostile_callers(o):
    """Meanwhile a bystander must be served."""
    async with o.aside(heap_mib=256) as o:
        node, stream = o.node(), await o.own_stream(3, recorded=False)
        await fill(o, stream, "x", 4096)
        events, http2 = path(stream, "/events"), b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0)
        tiny = b'{"events":[' + b",".join([b'{"data":0}'] * 700_000) + b"]}"
        floods = {"idle connections": lambda: flood(node, 3000, b""), "idle native connections": lambda: flood(node, 5000, b"", port=0),
                  "noise on the native port": lambda: flood(node, 200, os.urandom(1 << 16), port=0),
                  "unfinished bodies": lambda: flood(node, 100, node.request("POST", events, b" " * (7 << 20))[:-1]),
                  "unread answers": lambda: flood(node, 200, node.request("GET", events) * 8),
                  "unread tails": lambda: flood(node, 1000, node.request("GET", events, headers={"Accept": "text/event-stream"})),
                  "bodies of tiny events": lambda: flood(node, 20, node.request("POST", path("tiny", "/events"), tiny)),
                  "unknown HTTP/2 frames": lambda: flood(node, 10, http2, frame(99, 0, 0, bytes(16000))), "unread pings": lambda: flood(node, 10, http2, frame(6, 0, 0, bytes(8)) * 1000),
                  "gossip calls": lambda: flood(node, 10, http2 + b"".join(grpc_call(2 * i + 1, "/event_store.client.gossip.Gossip/Read") for i in range(9000)))}
        for what, begin in floods.items():
            work = ensure_future(begin())
            await sleep(2)
            node.idle.clear()
            status, _ = await o.post(stream, "bystander", 10, [node])
            await work
            if not o.finding(37, node.running, f"{what} stopped a node: {node.last_words()}"):
                return
            o.finding(37, status == 200, f"during {what}, a bystander got {status} for 10 s")
        o.finding(37, await o.c.until(o.c.healthy, 40), "the cluster did not become healthy after the floods")


@episode
async def large_appends(o):
    """As many as the nodes will take, first beside one frozen member and then beside two. Whatever is acknowledged must be there."""
    async with o.aside(heap_mib=256) as o:
        c, answers, ends, going = o.c, collections.Counter(), collections.defaultdict(int), True
        await c.command("settings", "--default-factor", 3)
        body = json.dumps({"events": [{"data": "x" * 1_000_000}] * 3}).encode()

        async def write(stream):
            for _ in range(12):
                if going:
                    status, reply = await c.nodes[0].http("POST", path(stream, "/events"), body, timeout=30)
                    answers[status] += 1
                    ends[stream] = max(ends[stream], reply.get("next_position", 0))
                    await sleep(1)
        work = ensure_future(gather(*(write(f"large/{i % 10}") for i in range(20))))
        for node in c.nodes[1:]:
            await sleep(3)
            node.signal("STOP")
        await sleep(4)
        for node in c.nodes[1:]:
            node.signal("CONT")
        going = False
        await work
        o.finding(37, answers[200] and set(answers) <= {200, 503, 504}, f"large appends got {dict(answers)}")
        for node in c.nodes:
            o.finding(37, node.running, f"large appends stopped a node: {node.last_words()}")
        o.finding(37, await c.until(c.healthy, 60), "the cluster did not become healthy after large appends")
        for stream, end in ends.items():
            status, reply = await o.post(stream, "after")
            o.finding(37, status == 200, f"after the overload an append got {status}")
            o.finding(1, reply.get("first_position", end) >= end, f"{stream} had {end} events, and now {reply}")


@carve_out
async def bulk_import_repeats_ids(o):
    async with o.aside(heap_mib=256) as o:
        for _ in range(20):
            events = [{"id": str(uuid.uuid4()), "data": 0} for _ in range(5000)]
            first = await o.c.ask("POST", path("import", "/events"), {"events": events})
        o.finding(8, await o.c.ask("POST", path("import", "/events"), {"events": events}) == first, "the retry of an import's batch did not get its first answer")
        status, _ = await o.c.ask("POST", path("import", "/events"), {"events": [events[2000], {"data": "new"}]})
        o.finding(10, status != 200, "an id from the middle of an import's batch was stored again")


@episode
async def slow_leader(o):
    stream = await o.own_stream(3)
    first = (await o.quorum(stream))[0]

    async def leads(wanted):
        await o.load.insist(o.load.new(stream), via="java")
        leader = await o.leader_of(stream)
        return leader and (leader is first) == wanted
    if not await o.c.until(lambda: leads(True), 40):
        raise SetUpFailed("the first member does not lead")
    first.set(flush_millis=250)
    o.finding(38, await o.c.until(lambda: leads(False), 15), f"{first} took 250 ms for each flush, and led {stream} for 15 s more")
    first.set(flush_millis=0)
    o.finding(38, await o.c.until(lambda: leads(True), 60), f"{first} did not get {stream} back within 60 s")


@episode
async def pipelined_appends(o):
    """To a stream that is being moved, by a registry and disks that are a little slow."""
    stream, going = await o.own_stream(1, recorded=False), True
    for server in o.c.servers:
        server.set(flush_millis=o.random.choice((0, 5, 20)))

    async def move():
        while going:
            factor = o.random.choice((1, 3))
            await o.wave(stream.removesuffix("/s"), factor, o.random.sample(o.c.nodes, factor))
    moving, deadline = ensure_future(move()), now() + 10
    while now() < deadline:
        word, rest = await o.load.call("pipeline", stream, 200)
        if word == "unretried":
            positions = [position for position in json.loads(rest) if position >= 0]
            o.finding(39, positions == sorted(positions), f"appends to {stream}, none of them retried, were stored at {positions}")
    going = False
    await moving


async def delete_much(o):
    """At the start of a run, since an event stays on disk for minutes. Returns when each stream's marker was deleted."""
    deleted = {}
    for how, method, rest, body in (("truncated", "POST", "/truncate", {"before": 33}), ("limited to one event", "PUT", "/retention", {"max_count": 1}),
                                    ("deleted for good", "DELETE", "?for_good=true", None)):
        stream, marker = await o.own_stream(3, recorded=False), uuid.uuid4().hex
        await fill(o, stream, marker, 8 << 10)
        await o.post(stream, "kept")
        if (await o.c.ask(method, path(stream, rest), body))[0] != 200:
            raise SetUpFailed("a deletion failed")
        deleted[f"{stream}, which was {how},"] = marker, now()
    return deleted


async def space_is_freed(o, deleted):
    """Judged only if the run was long enough. Less than a quarter of a table may stay dead (storage.md), and so may the journal."""
    def dead_share(markers):
        shares = [0]
        for name in (name for node in o.c.nodes for name in glob.glob(f"{node.data}/node/history-*")):
            with contextlib.suppress(FileNotFoundError):
                data = open(name, "rb").read()
                if (dead := sum(MARKED_BYTES * data.count(marker.encode()) for marker in markers)) > 1 << 20:
                    shares.append(dead / len(data))
        return max(shares)
    for what, (marker, when) in deleted.items():
        if now() - when > FREED_WITHIN_SECONDS:
            async def freed():
                return await asyncio.to_thread(dead_share, [marker]) < 0.25
            o.finding(55, await o.c.until(freed, 90, 5), f"the events of {what} still fill over a quarter of a table after {now() - when:.0f} s")
