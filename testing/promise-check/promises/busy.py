"""A second cluster with clients and a record of its own, for episodes that change a cluster for good."""
import asyncio, contextlib, os
from cluster import now
from scopes import cancel


@contextlib.asynccontextmanager
async def drivers(o):
    """Gives a second cluster a Java and a gRPC client."""
    await o.load.connect()
    await o.load.connect_kurrent()
    try:
        yield
    finally:
        await o.load.disconnect()


@contextlib.asynccontextmanager
async def recorded_aside(first, **shape):
    """Yields the operator of a second cluster. Its record is checked with the first cluster's."""
    async with first.aside(**shape) as o, drivers(o):
        first.c.record(t="beside", record=os.path.relpath(o.c.file.name, first.c.dir), t0=now())
        o.ids = {node: (await o.c.listed(node)).get("id") for node in o.c.nodes}
        yield o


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
    await cancel(o.background)
    while any(count for kind, count in o.load.busy.items() if kind != "other"):
        await asyncio.sleep(0.1)
