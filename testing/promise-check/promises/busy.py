"""A second cluster with clients and a record of its own, for episodes that change a cluster for good."""
import asyncio, contextlib, json
import checks


@contextlib.asynccontextmanager
async def drivers(first, o):
    """Gives a second cluster a Java and a gRPC client."""
    o.c.java_host = first.c.java_host
    await o.load.connect()
    await o.load.connect_kurrent()
    try:
        yield
    finally:
        for task in list(o.load.tasks):
            task.cancel()
        for driver in (o.load.java, o.load.kurrent):
            driver.kill()


@contextlib.asynccontextmanager
async def recorded_aside(first, **shape):
    """Yields the operator of a second cluster. Its record is checked when the episode ends, and counts in the first cluster's verdict."""
    async with first.aside(**shape) as o:
        c = o.c
        try:
            async with drivers(first, o):
                o.ids = {node: (await c.listed(node)).get("id") for node in c.nodes}
                yield o
        finally:
            for server in c.servers:
                server.arrive()
            judge(c, first.c)


@contextlib.asynccontextmanager
async def busy_aside(first, **shape):
    """The same, with three nodes and three members under the full load."""
    rates = first.load.rate, first.load.hot_rate
    async with recorded_aside(first, nodes=3, members=3, **shape) as o:
        load = o.load
        (load.rate, load.hot_rate), o.factors = rates, (1, 1, 3)
        await o.set_up()
        o.background = [load.spawn(load.run()), *(load.spawn(o.keep_waving(group)) for group in load.MOVING)]
        yield o


async def come_to_rest(o):
    """Sends nothing more, and waits until every call and tail has been recorded."""
    o.waving = o.load.sending = o.load.tailing = False
    for task in o.background:
        task.cancel()
    while any(count for kind, count in o.load.busy.items() if kind != "other"):
        await asyncio.sleep(0.1)


def judge(c, first):
    c.file.flush()
    verdict = checks.Verdict(map(json.loads, open(c.file.name)))
    first.record(t="tested", counts=verdict.tested)
    for promise, cases in verdict.broken.items():
        for _, what, _, entries in cases:
            first.finding(promise, False, " ".join([what, *map(checks.brief, entries)]))
    for failure in verdict.kinds["harness"]:
        first.record(**failure)
