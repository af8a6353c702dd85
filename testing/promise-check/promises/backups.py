"""Backups, exports and salvages. What comes back in another cluster is recorded as one read of the original, made while it was being saved."""
import shutil
from asyncio import ensure_future, gather, sleep
from busy import busy_aside, come_to_rest
from cluster import now
from episodes import EPISODES, episode, heavy_standalone
from load import outcome, path, seen


async def read_as_saved(copy, original, stream, promises, t0, t1):
    events = []
    while True:
        status, reply = await copy.ask("GET", path(stream, f"/events?from={events[-1][0] + 1 if events else 0}"), seconds=30)
        if status != 200 or not reply["events"]:
            break
        events += map(seen, reply["events"])
    copy.finding(promises, status in (200, 404) or reply.get("error") == "deleted", f"the copy of {stream} cannot be read: {status} {reply}")
    original.record(t="read", s=stream, via="java", saved=promises, limit=len(events) + 1, back=False, t0=t0, t1=t1, ev=events, **outcome(status, reply), **{"from": 0})


async def loads_through_a_power_cut(o, promise, *command):
    """The command and every node die in its midst. It is then run again, twice."""
    for node in o.c.nodes:
        node.set(undo=1)
    first = ensure_future(o.c.command(*command, "--cap", 1, seconds=(seconds := o.random.uniform(2, 4))))
    await sleep(seconds - 0.3)
    await gather(first, *(node.stop() for node in o.c.nodes))
    for node in o.c.nodes:
        node.lose_unflushed_writes(o.random)
    await o.restart(*o.c.nodes)
    await o.until_ready()
    for _ in range(2):
        code, lines = await o.c.command(*command, "--unpaced")
        o.finding(promise, code == 0, f"{command} was interrupted, and then exited with {code}: {lines[-3:]}")


@episode
async def backups_in_a_storm(o):
    await save_in_a_storm_and_restore(o, folder := f"{o.c.dir}/backups-{next(o.load.numbers)}")
    shutil.rmtree(folder)


async def save_in_a_storm_and_restore(o, folder, options=(), also=()):
    """Runs are killed, or meet dead nodes. The next one must make up for them. The streams move and are deleted from all the while."""
    c, going, groups, spans = o.c, True, ("del", "wave0"), {}

    def create(group, seconds):
        return c.command("backup", "create", f"{folder}/{group}", *options, "--prefix", f"{group}/", seconds=seconds)

    async def keep_saving():
        while going:
            await create(o.load.random.choice(groups), o.load.random.choice((2, 3, 20)))
            await sleep(2)
    saving = ensure_future(keep_saving())
    try:
        await EPISODES["storm"](o)
    finally:
        going = False
        await gather(saving, o.settle())
    for group in groups:
        began, (code, lines) = now(), await create(group, 120)
        spans[group] = began, now()
        if not o.finding((87, *also), code == 0, f"a backup of a healthy cluster exited with {code}: {lines[-3:]}"):
            return
    async with o.aside() as new:
        for group in groups:
            code, lines = await c.offline("backup", "verify", f"{folder}/{group}", *options)
            o.finding((89, *also), code == 0, f"a backup that ended well does not verify: {lines[-300:]}")
            await loads_through_a_power_cut(new, (90, *also), "backup", "restore", f"{folder}/{group}", *options, "--factor", o.random.choice((1, 3)))
            for stream in [s for s in o.load.created if s.startswith(f"{group}/")]:
                await read_as_saved(new.c, c, stream, (87, 88, 90, *also), *spans[group])


@episode
async def export_and_import(o):
    file, began = f"{o.c.dir}/export-{next(o.load.numbers)}.jsonl", now()
    code, lines = await o.c.command("export", file, "--prefix", "wave1/", seconds=120)
    ended = now()
    if o.finding(95, code == 0, f"an export of a healthy cluster exited with {code}: {lines[-3:]}"):
        async with o.aside() as new:
            await loads_through_a_power_cut(new, 96, "import", file)
            for stream in [s for s in o.load.created if s.startswith("wave1/")]:
                await read_as_saved(new.c, o.c, stream, (95,), began, ended)


@heavy_standalone
async def salvage_after_a_power_cut(first):
    """Everything loses power under load and in the midst of waves, and the registry never comes back."""
    async with busy_aside(first) as o:
        c, folder = o.c, f"{o.c.dir}/salvaged"
        await sleep(15)
        for node in c.nodes:
            node.set(undo=1, flush_millis=o.random.choice((2, 10, 40)))
        await sleep(o.random.uniform(1.5, 3))
        await gather(*(server.stop() for server in c.servers))
        for node in c.nodes:
            node.lose_unflushed_writes(o.random)
        await come_to_rest(o)
        began, (code, text) = now(), await c.offline("backup", "salvage", folder, *(node.data for node in c.nodes))
        o.finding(93, code == 0, f"a salvage from every node's directory exited with {code}: {text[-600:]}")
        await o.load.disconnect()  # The next cluster has the same addresses.
        await c.down()
        async with first.aside() as new:
            code, lines = await new.c.command("backup", "restore", folder, "--unpaced")
            o.finding(93, code == 0, f"the restore of a salvage exited with {code}: {lines[-3:]}")
            for stream in list(o.load.created):
                await read_as_saved(new.c, c, stream, (93,), began, now())
