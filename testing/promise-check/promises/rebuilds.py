"""The registry is lost under load and in the midst of waves, and is rebuilt from the nodes as the manual says."""
import hashlib, os, shutil
from asyncio import gather, sleep
from busy import busy_aside, come_to_rest
from cluster import now
from episodes import heavy_standalone

PROMISE = 1, 165


def digests(folder):
    return {f"{top}/{name}": hashlib.sha1(open(f"{top}/{name}", "rb").read()).digest() for top, _, names in os.walk(folder) for name in names}


async def take_inventories(o, nodes):
    files, before = [f"{o.c.dir}/{node}-{now():.0f}.inventory" for node in nodes], {node: digests(node.data) for node in nodes}
    for node, (code, text) in zip(nodes, await gather(*(o.c.offline("node", "inventory", file, "--data-dir", node.data) for node, file in zip(nodes, files)))):
        o.finding(PROMISE, code == 0, f"the inventory of {node} exited with {code}: {text[-400:]}")
        o.finding(257, not (changed := digests(node.data).items() ^ before[node].items()), f"the inventory of {node} changed {sorted(dict(changed))}")
    return files


async def empty_registry(o):
    for member in o.c.members:
        await member.stop()
        shutil.rmtree(member.data)
        member.start("--create")
    await gather(*(member.serving() for member in o.c.members))


async def lose_and_rebuild(o, how):
    c, export = o.c, f"{o.c.dir}/registry.export"
    exported = o.random.random() < 0.6 and (await c.command("registry", "export", export))[0] == 0
    await sleep(o.random.uniform(3, 8))
    for node in c.nodes if how == "power" else ():
        node.set(undo=1, flush_millis=o.random.choice((2, 10, 40)))
    await sleep(2)
    await gather(*(member.stop() for member in c.members))
    await sleep(o.random.choice((0, 0, 2)))
    await gather(*(node.stop("TERM" if how == "TERM" else "KILL") for node in c.nodes))
    for node in c.nodes if how == "power" else ():
        node.lose_unflushed_writes(o.random)
        node.set(flush_millis=0)
        node.reboot()
    await come_to_rest(o)
    files = (await gather(take_inventories(o, c.nodes), empty_registry(o)))[0]
    code, text = await c.offline("registry", "rebuild", *files[:-1], "--registry", c.addresses(c.members))
    o.finding((165, 260), code == 1 and c.nodes[-1].name in text, f"a rebuild with no inventory of {c.nodes[-1]} exited with {code}: {text[-600:]}")
    code, text = await c.offline("registry", "rebuild", *files, *(["--export", export] if exported else []), "--registry", c.addresses(c.members))
    c.say(f"the rebuild after {how} exited with {code}: {text}", loud=True)
    return o.finding(PROMISE, code == 0, f"a rebuild from every node's directory exited with {code}: {text[-600:]}") and o.finding(258, await o.settle(), "the cluster did not come back after a rebuild")


async def rebuild_in_mid_wave(first, how):
    async with busy_aside(first) as o:
        load = o.load
        if not await lose_and_rebuild(o, how):
            return
        o.c.trial(165)
        await load.disconnect()
        await load.connect()
        await load.connect_kurrent()
        o.waving = load.sending = load.tailing = True
        o.background = [load.spawn(load.run()), *(load.spawn(o.keep_waving(group)) for group in load.MOVING)]
        await sleep(15)
        await come_to_rest(o)
        await gather(*map(load.read_back, list(load.created)))


@heavy_standalone
async def rebuild_after_a_stop(first):
    await rebuild_in_mid_wave(first, "TERM")


@heavy_standalone
async def rebuild_after_a_kill(first):
    await rebuild_in_mid_wave(first, "KILL")


@heavy_standalone
async def rebuild_after_a_power_cut(first):
    await rebuild_in_mid_wave(first, "power")
