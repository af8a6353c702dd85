"""What a node puts to rest: replicas that it folds into rows, and idle links that it closes. The mixed load is too busy, and its cluster too small, for either."""
import re
from asyncio import gather, sleep
from busy import come_to_rest, recorded_aside
from cluster import SetUpFailed, now, sh
from episodes import EPISODES, heavy_standalone
from gateways import follow
from operating import metrics

KEPT_LINKS = 16
FRUGAL = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:ActiveProcessorCount=1"  # so that twenty nodes start on a few cores


async def in_batches(work, streams):
    for at in range(0, len(streams), 50):
        await gather(*map(work, streams[at:at + 50]))


async def total(o, metric):
    return sum(each.get(metric, 0) for each in await gather(*(metrics(node, "/metrics") for node in o.c.present())))


async def mostly_appends(load, streams, rate):
    """Anything but a plain append unfolds a row, so the rest is rare."""
    random = load.random
    while load.sending:
        await sleep(0.01)
        for _ in range(rate // 100 if load.busy["request"] < 1500 else 0):
            stream, dice = random.choice(streams), random.random()
            if dice < 0.05 and load.recent and now() - (old := random.choice(load.recent))["began"] < 105:
                work = [load.send(old)]
            elif dice < 0.1:
                work = [load.read(stream, None, 5, True)]
            else:
                expected = random.choice((None, None, load.end[stream]))
                work = [load.append(stream, expected) for _ in range(1 + (dice < 0.25))]
            for each in work:
                load.spawn(each, "request")


@heavy_standalone
async def rows_through_faults(first):
    """A thousand streams at factors 1 and 3 get an append every few seconds. All are tailed in one set, and some keep only their last events."""
    async with recorded_aside(first, nodes=4, members=3) as o:
        c, load, o.steady = o.c, o.load, [f"steady/{i}" for i in range(500)]
        streams = o.steady + [f"quiet/{i}" for i in range(500)]
        await in_batches(lambda stream: load.insist(load.new(stream), via="java"), streams)
        await in_batches(lambda stream: load.change(stream, "count", 5), streams[::20])
        await o.wave("steady", 3)

        async def gateway():
            cursors = dict.fromkeys(streams, 0)
            while load.tailing:
                await follow(o, load.random.choice(c.present() or c.nodes), cursors, 15)
                await sleep(0.2)
        load.spawn(gateway(), "tail")
        for stream in streams[::7]:
            load.spawn(load.tail(stream, 0, 86400, "java"), "tail")
        o.background = [load.spawn(mostly_appends(load, streams, 200))]
        await sleep(10)
        if not all([await total(o, f"{name}_total") for name in ("appends_on_rows", "entries_on_rows", "appends_delivered_by_rows")]):
            raise SetUpFailed("no row led, followed or delivered")
        for fault in ("storm", "power_loss"):
            await EPISODES[fault](o)
            if not await o.settle():
                return
            await sleep(5)
        await come_to_rest(o)
        await in_batches(load.read_back, streams)


@heavy_standalone
async def idle_links_close(first):
    """Every node has had a link to every other, and closes some. Streams must serve over new links, and fail over from a node that died meanwhile."""
    async with recorded_aside(first, nodes=KEPT_LINKS + 4, heap_mib=300, java_options=FRUGAL) as o:
        c, load, o.steady, o.background = o.c, o.load, [f"steady/{i}" for i in range(100)], []

        async def links():
            lines = await gather(*(sh(*node.enter, "ss", "-Htn", "state", "established", f"dport = {c.port}") for node in c.nodes))
            nodes = {node.ip: node for node in c.nodes}
            return {(node, nodes[ip], port) for node, text in zip(c.nodes, lines) for port, ip in re.findall(r":(\d+) +\S*?([\d.]+)]?:\d+ *$", text, re.M) if ip in nodes}

        async def open_and_rest():
            """A change over HTTP makes its node ask all others for the time. Returns the ends of the links that were closed."""
            for node in c.nodes:
                await load.change("keep/0", "truncate", 1, via=node.name)
            opened = await links()
            await sleep(60)
            if not (closed := opened - await links()):
                raise SetUpFailed(f"none of {len(opened)} links was closed")
            c.say(f"{len(closed)} of {len(opened)} links were closed")
            return [node for *ends, _ in closed for node in ends]

        def append_to_all():
            return in_batches(lambda stream: load.insist(load.new(stream), via="java"), o.steady + ["keep/0"])
        await append_to_all()
        await o.wave("steady", 3)
        for stream in o.steady[::2]:
            load.spawn(load.tail(stream, 0, 86400, "java"), "tail")
        await open_and_rest()
        o.finding(45, await c.healthy(), "a cluster at rest is not healthy once its idle links are closed")
        with o.must_serve(28):
            await append_to_all()
        ends = await open_and_rest()
        with o.must_serve(28, dead := max(c.nodes, key=ends.count)):
            await dead.stop()
            await gather(*(load.insist(load.new(stream), via="java") for stream in o.steady))
            await sleep(4)
        await o.settle()
        await come_to_rest(o)
        await in_batches(load.read_back, o.steady)
