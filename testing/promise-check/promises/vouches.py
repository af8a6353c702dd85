"""What follows `cluster vouch`: a true one must lose nothing, and a false one must join no two histories and free no acknowledged event."""
import collections, glob, json
from asyncio import ensure_future, gather, sleep
from chaos import after, faults
from cluster import MissedItsMoment, SetUpFailed
from episodes import episode, standalone, summary
from ledger import Ledger
from load import path


def saved_files(nodes):
    return [name for node in nodes for name in glob.glob(f"{node.data}/**/saved-copies/*.jsonl", recursive=True)]


def saved_events(nodes):
    return {(line["stream"], line["position"], line["data"]) for name in saved_files(nodes) for line in map(json.loads, open(name))}


async def lose_events(o, ledger, restored, knowing, absence):
    """Events reach only `restored` and `knowing`. Then the first start on disks from before, and the second are absent."""
    c = o.c
    await gather(*(server.stop() for server in o.others(*restored, *knowing, among=c.servers)))
    await ledger.use(ledger.streams[::2], after(o.random.choice((0, 2))))
    copies = [await node.copy_disk() for node in restored]
    if not all(await gather(*(ledger.write(stream, 20) for stream in ledger.streams))):
        raise SetUpFailed("a bare majority took no appends")
    await ledger.use(ledger.streams[::3], after(o.random.choice((0.5, 3))))
    await ledger.note_checkpoints()
    for node in knowing:
        if absence == "cut off":
            await c.cut([node], o.others(*knowing, among=c.servers))
            node.leave()
        else:
            await node.stop() if absence == "dead" else node.signal("STOP")
    for node, copy in zip(restored, copies):
        await node.stop()
        await node.swap_disk(copy)
    c.rebooting = True
    if not await o.restart(*o.others(*knowing, among=c.servers)):
        raise SetUpFailed("the survivors did not start")


async def return_of(o, node):
    """It loses power a few times, at moments when it may be saving."""
    await o.c.heal()
    if node.running:
        node.signal("CONT")
    for _ in range(o.random.choice((0, 2))):
        if not node.running:
            await o.restart(node)
        node.set(undo=1)
        await sleep(o.random.uniform(0.2, 3))
        await node.stop()
        node.lose_unflushed_writes(o.random)
    if not node.running:
        await o.restart(node)


async def false_vouch(first, absence, factor=3, old_disks=1, spare_nodes=0):
    """Of every six streams, one is left idle, one is only read, one is truncated and one gets a limit. With a spare node, repair replaces the absent."""
    async with first.aside(nodes=factor + spare_nodes) as o:
        c, ledger = o.c, Ledger(o, [f"v/{i}" for i in range(36)])
        members = o.random.sample(c.nodes, factor)
        restored, knowing = members[:old_disks], members[old_disks:factor // 2 + 1]
        only_read, truncated, limited, *busy = (ledger.streams[at::6] for at in range(1, 6))
        await gather(*(ledger.write(stream, 20) for stream in ledger.streams))
        if not await c.until(lambda: o.wave("v", factor, members), 20):
            raise SetUpFailed("a wave did not end")
        await c.command("settings", "--grace-seconds", 8 if spare_nodes else 600)
        await lose_events(o, ledger, restored, knowing, absence)
        await sleep(6)
        o.finding(24, (got := await o.get("v/1", 3)) in ("refused", None), f"before any vouch, an old disk served {str(got)[:80]}")
        ledger.forked = True
        o.finding(114, (answer := await c.command("cluster", "vouch"))[0] == 0, f"the vouch was not taken: {answer}")
        written = [*truncated, *limited, *busy[0], *busy[1]]
        o.finding(114, all(await gather(*(ledger.write(stream, 15) for stream in written))), "a stream with a majority took no append for 15 s after a vouch")
        code, lines = await c.command("node", "safe-to-restart", restored[0], "--allow-unreplicated", "--timeout", 2)
        o.finding(44, code != 0 or spare_nodes or factor > 3, f"{restored[0]} is called safe to restart, though streams at factor 3 have only one other member: {lines}")
        await gather(*(c.ask("POST", path(stream, "/truncate"), {"before": max(a.position for a in ledger.acknowledged if a.stream == stream and a.forked)}) for stream in truncated),
                     *(c.ask("PUT", path(stream, "/retention"), {"max_count": 3}) for stream in limited), *map(o.get, only_read))
        await ledger.check_checkpoints("after a false vouch", [*only_read, *busy[0]], o.others(*knowing))
        await ledger.use(written, after(25 if spare_nodes else 3))
        returns = ensure_future(gather(*(return_of(o, node) for node in knowing)))
        await ledger.use(written, returns.done)
        await ledger.use(written, after(10))
        await returns

        async def recovered():
            for node in restored:
                if not node.running:  # A witness that returns may expose the old disk.
                    c.say(f"{node} has stopped: {node.last_words()}", loud=True)
                    node.start("--replace-lost-disk")
                    await node.serving(20)
            return await c.healthy()
        if o.finding((31, 150), await c.until(recovered, 120, 0.5), f"the cluster is not healthy two minutes after the members that a vouch stood in for returned: {summary(await c.status())}"):
            await judge(o, ledger, knowing, {*truncated, *limited})
            await ledger.check_checkpoints("after a false vouch and the absent members' return")
            await import_saved(o, knowing, only_read)


async def judge(o, ledger, knowing, shortened):
    c, final = o.c, await ledger.histories()
    if not o.finding((31, 150), all(events is not None for events in final.values()), f"after a false vouch, these do not serve: {[s for s in final if final[s] is None]}"):
        return

    def is_kept(stream, position, data):
        return final[stream].get(position) == data or (stream in shortened and position < min(final[stream], default=0))
    for stream, position, data in ledger.shown | {a[:3] for a in ledger.acknowledged if a.forked}:
        o.finding((1, 11, 150), is_kept(stream, position, data), f"after the vouch, position {position} of {stream} was '{data[:40]}', and is now '{final[stream].get(position, '')[:40]}'")
    for stream, events in final.items():
        ages = [data[:3] for data in events.values()]
        o.finding(150, ages == sorted(ages, reverse=True), f"{stream} has an event of the old history after one of the new")
    reused = {stream: min((a.position for a in ledger.acknowledged if a.stream == stream and a.forked), default=0) for stream in final}
    lost = {a[:3] for a in ledger.acknowledged if not a.forked and final[a.stream].get(a.position) != a.data and not (a.stream in shortened and a.position < reused[a.stream])}
    if not lost:
        raise MissedItsMoment("the false vouch lost nothing")

    async def all_saved():
        return lost <= saved_events(knowing)
    await c.until(all_saved, 120, 1)
    unsaved = collections.Counter(stream for stream, _, _ in lost - saved_events(knowing))
    o.finding(151, not unsaved, f"of {len(lost)} acknowledged events that streams went on without, these are in no file: {dict(unsaved)}")
    for node in c.nodes:  # so that every copy comes to lead
        if await c.until(c.healthy, 60, 0.2):
            await node.stop("TERM")
            differing = [stream for stream, events in (await ledger.histories()).items() if events != final[stream]]
            o.finding((11, 150), not differing, f"without {node}, these streams read otherwise or not at all: {differing}")
            await o.restart(node)


async def import_saved(o, knowing, untouched):
    """A stream that has had no append since takes its events back, and any other is left alone."""
    ledger = Ledger(o, [])
    names = {json.loads(next(open(name)))["stream"]: name for name in sorted(saved_files(knowing))}
    for stream in [*[s for s in names if s in untouched][:2], *[s for s in names if s.endswith(("/4", "/5"))]]:
        before, (code, lines) = await ledger.history(stream), await o.c.command("import", names[stream])
        wanted = before | {line["position"]: line["data"] for line in map(json.loads, open(names[stream])) if stream in untouched}
        o.finding(151, (code == 0) == (stream in untouched) and await ledger.history(stream) == wanted, f"the import of the saved copy of {stream} exits {code}: {lines[-2:]}")


@standalone
async def false_vouch_beside_a_dead_node(o):
    await false_vouch(o, "dead")


@standalone
async def false_vouch_beside_a_paused_node(o):
    await false_vouch(o, "paused")


@standalone
async def false_vouch_and_repair(o):
    await false_vouch(o, "cut off", spare_nodes=1)


@standalone
async def false_vouch_at_factor_5(o):
    await false_vouch(o, o.random.choice(("dead", "paused", "cut off")), factor=5, old_disks=o.random.choice((1, 2)))


@episode
async def true_vouch_among_faults(o):
    """Every node loses power under the full load, and one stays dead. The others fail again while streams exclude it, and it returns in the midst of that."""
    c, dead = o.c, o.node()
    o.repairing, c.rebooting = True, True
    for node in c.nodes:
        node.set(undo=1, flush_millis=o.random.choice((2, 10, 40)))
    await sleep(2)
    await gather(*(node.stop() for node in c.nodes))
    for node in c.nodes:
        node.lose_unflushed_writes(o.random)
        node.set(flush_millis=0)
    await o.restart(*o.others(dead))
    await sleep(6)
    o.finding(114, (answer := await c.command("cluster", "vouch"))[0] == 0, f"the vouch was not taken: {answer}")
    c.trial(150)
    o.upsets += 1

    async def returns():
        await sleep(o.random.uniform(0, 15))
        dead.start()
    await gather(faults(o, after(20), 1, among=o.others(dead, among=c.servers)), returns())
    await o.settle()
    o.upsets += 1
    o.repairing = False
