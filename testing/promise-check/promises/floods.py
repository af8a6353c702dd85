"""Millions of ids, or gigabytes, through faults. That fills the buffers, journals and tables which the mixed load leaves almost empty."""
import asyncio, contextlib, shutil, subprocess
from asyncio import gather, sleep
from chaos import one_fault
from cluster import HERE, SetUpFailed, find_java, launcher, now, run, sh
from episodes import heavy_standalone
from takeovers import counted

SECONDS = 90


@contextlib.asynccontextmanager
async def flooded(o, rate, mean_bytes, random_one_in=2):
    """Flood.java judges its own answers. Its streams are at factor 3, at factor 1, or in one wave after another. Yields the way to its input."""
    c, flooding, counts, others = o.c, True, {}, []
    o.ids, o.rules = {node: (await c.listed(node)).get("id") for node in c.nodes}, asyncio.Lock()
    flood = await asyncio.create_subprocess_exec(*c.java_host.enter, find_java(), "-Xmx1500m", *c.java_options.split(), "-cp", (await sh(launcher(), "classpath")).strip(),
                                                 f"{HERE}/Flood.java", c.addresses(c.nodes), *map(str, (rate, mean_bytes, random_one_in)),
                                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(f"{c.dir}/flood.log", "w"))

    async def listen():
        async for line in flood.stdout:
            match line.decode().rstrip().split(" ", 2):
                case "broken", promise, text:
                    c.finding(int(promise), False, text)
                case "tested", promise, count:
                    counts[promise] = int(count)
                case words:
                    others.append(" ".join(words))

    async def keep_waving():
        while flooding:
            factor = o.random.choice((1, 2, 3, 3))
            await o.wave("flood/moving", factor, o.random.sample(c.nodes, factor))
            await sleep(o.random.uniform(0, 8))
    try:
        await flood.stdout.readline()
        listening = asyncio.ensure_future(listen())
        flood.stdin.write(b"-")
        await sleep(5)
        if not await c.until(lambda: o.wave("flood/fixed", 3), 60):
            raise SetUpFailed("a wave did not end")
        waving = asyncio.ensure_future(keep_waving())
        flood.stdin.write(b"+")
        yield flood.stdin.write
        flooding = False
        flood.stdin.write(b"-")
        await o.settle()
        flood.stdin.write(b".")
        await asyncio.wait_for(gather(listening, waving), 300)
        if await flood.wait():
            raise SetUpFailed(f"the flood ended with {flood.returncode}")
        (c.beside or c).record(t="tested", counts=counts)
        c.say("flood:", ", ".join(others), loud=True)
    finally:
        if flood.returncode is None:
            flood.kill()


async def power_cut(o, nodes):
    for node in nodes:
        node.set(undo=1, flush_millis=o.random.choice((0, 2, 10, 40)))
    await sleep(o.random.uniform(1, 4))
    await gather(*(node.stop() for node in nodes))
    for node in nodes:
        node.lose_unflushed_writes(o.random)
        node.reboot()


async def leave_room(node, mib):
    """The mount is refused if the node has meanwhile written more than that, so it is tried again."""
    async def shrunk():
        return (await run("mount", "-o", f"remount,size={shutil.disk_usage(node.disk).used + (mib << 20)}", node.disk))[0] == 0
    if not await node.cluster.until(shrunk, 5, 0):
        raise SetUpFailed(f"the disk of {node} could not be made smaller")


async def little_room(o, nodes):
    """Some disks are almost or wholly full, and one node is killed meanwhile."""
    for node in nodes:
        await leave_room(node, o.random.choice((1, 16, 60, 120, 400)))
    await sleep(o.random.uniform(5, 12))
    for node in nodes:
        o.finding(68, node.running, f"{node} stopped on a disk that was almost full: {node.last_words()}")
    await nodes[0].stop()
    for node in nodes:
        await sh("mount", "-o", "remount,size=3g", node.disk)


async def many_ids(o):
    async with flooded(o, 10_000, 40):
        until = now() + SECONDS
        while now() < until:
            leader = o.random.random() < 0.7 and await o.leader_of("flood/fixed/0")
            await one_fault(o, leader or o.node(), False)
            await sleep(o.random.uniform(0, 4))


async def many_bytes(o):
    """Before each fault the journals grow by over 50 MiB a second, which storage takes for a peak. The disks could not hold much more of that."""
    async with flooded(o, 2000, 40_000, 16) as tell:
        until = now() + SECONDS
        while now() < until:
            o.calm_since = float("inf")
            tell(b"+")
            await sleep(o.random.uniform(2, 6))
            o.c.say(f"{await counted(o, 'store_peak'):.0f} nodes are at a peak", loud=True)
            await o.random.choice((power_cut, power_cut, little_room))(o, o.random.sample(o.c.nodes, o.random.choice((1, 3, 4, 4))))
            tell(b"-")
            if not await o.settle():
                return


@heavy_standalone
async def flood_of_ids(first):
    async with first.aside(nodes=4, heap_mib=1200) as o:
        await many_ids(o)


@heavy_standalone
async def flood_of_bytes(first):
    async with first.aside(nodes=4, heap_mib=1200) as o:
        await many_bytes(o)
