"""The rules of an erasure, one case at a time, and what wipes, backups and exports then hold."""
import asyncio, json, os, shutil, uuid
from asyncio import gather, sleep
from cluster import SetUpFailed, now
from episodes import standalone
from erasing import FIRST_APPEND, keys_in_files
from ledger import read_all, tail_messages
from load import event, path

MOST_POSITIONS = 10_000


def secret(number):
    """An event that `keys_in_files` finds, by the key that is its metadata."""
    return event((FIRST_APPEND + 1 + number) * 64)


async def erase(o, stream, positions):
    return await o.c.ask("POST", path(stream, "/erase"), {"positions": positions}, seconds=0)


async def append(o, stream, events, **more):
    return await o.c.ask("POST", path(stream, "/events"), {"events": events} | more)


def is_erased(shown, before):
    return shown == {name: before[name] for name in ("position", "id", "type", "time")} | {"erased": True, "data_base64": ""}


@standalone
async def rules_of_erasure(first):
    async with first.aside() as o:
        await o.c.command("settings", "--default-factor", 3)
        await gather(erase_one(o), erase_nothing(o))
        await erase_many(o)


async def erase_one(o):
    stream, sent = "one", [secret(number) for number in range(4)]
    answer = await append(o, stream, sent)
    before = await read_all(o.c, stream)
    async with tail_messages(o.node(), "GET", path(stream, "/events?from=0")) as heard:
        await heard.until(lambda: len(heard.events) == 4)
        status, reply = await erase(o, stream, [1, 2])
        o.finding(174, await heard.until(lambda: any(each.get("erasure") for each in heard.events)), f"an open tail was given the content, and then only {heard.events[4:]}")
    after = await read_all(o.c, stream)
    o.finding((172, 177), [is_erased(*pair) for pair in zip(after, before)] == [False, True, True, False] and after[::3][:2] == before[::3], f"positions 1 and 2 were erased, and the stream reads {after}")
    o.finding(173, status == 200 and [(e["position"], e["type"], e.get("erasure"), e["data"]) for e in after[4:]] == [(reply["position"], "$erased", True, {"positions": [1, 2]})],
              f"an erasure got {status} {reply}, and appended {after[4:]}")
    o.finding(172, (again := await append(o, stream, sent)) == answer and await read_all(o.c, stream) == after, f"the retry of an erased append got {again}, or changed the stream")
    o.finding(179, (got := await append(o, stream, [secret(4)], expected_position=4))[0] == 409 and got[1]["next_position"] == 5, f"an append that expected the position of an erasure's record got {got}")
    o.finding(176, (got := await erase(o, stream, [1, 4]))[0] == 200 and (await read_all(o.c, stream))[:5] == after, f"erasing an erased event and the record of its erasure got {got}, or changed them")
    await append(o, stream, [{"id": str(uuid.uuid4()), "type": "$erased", "data": {"positions": [0, 3]}}])
    *rest, forged = await read_all(o.c, stream)
    o.finding(178, rest[:5] == after and forged["type"] == "$erased" and "erasure" not in forged, f"a writer appended an event of the type $erased, and the stream reads {[*rest, forged]}")
    await o.c.ask("PUT", path(stream, "/retention"), {"max_count": 3})
    o.finding(179, (got := [e["position"] for e in await read_all(o.c, stream)]) == [4, 5, 6], f"with two records of erasures among its last three events, a count of 3 keeps {got}")
    o.finding(176, (got := await erase(o, stream, [0]))[0] == 200, f"erasing an event that had gone got {got}")


async def erase_nothing(o):
    await append(o, "none", [secret(number) for number in range(10, 13)])
    before = await read_all(o.c, "none")
    o.finding((171, 175), (got := await erase(o, "none", [0, 3]))[0] == 400 and await read_all(o.c, "none") == before, f"an erasure that names a position beyond the end got {got}, or changed the stream")
    await o.c.ask("DELETE", path("none"))
    for stream in ("none", "absent"):
        o.finding(175, (got := await erase(o, stream, [0]))[0] == 404, f"an erasure in a stream with no events got {got}")


async def erase_many(o):
    """The registry is down, and the leader dies as soon as it has answered."""
    c, stream = o.c, "many"
    for _ in range(MOST_POSITIONS // 1000 + 1):
        await append(o, stream, [{"id": str(uuid.uuid4()), "data": "content"} for _ in range(1000)])
    o.finding(171, (got := await erase(o, stream, list(range(MOST_POSITIONS + 1))))[0] in (400, 413), f"an erasure of too many positions got {got}")
    leader = await o.leader_of(stream)
    await c.members[0].stop()

    async def erased():
        return (await erase(o, stream, list(range(MOST_POSITIONS))))[0] == 200
    if o.finding(181, await c.until(erased, 10), "no erasure succeeded in 10 s while the registry was down"):
        await leader.stop()
        flags = [bool(each.get("erased")) for each in await read_all(c, stream) if not each.get("erasure")]
        o.finding((154, 171), flags == [True] * MOST_POSITIONS + [False] * 1000, f"{MOST_POSITIONS} events were erased and their leader died. Of {len(flags)}, {sum(flags)} are erased")


@standalone
async def erased_events_leave_backups_and_disks(first):
    """The events are imported with old times, so that no wipe waits for their retries."""
    async with first.aside() as o:
        c, sent = o.c, {stream: [secret(100 * at + number) for number in range(20)] for at, stream in enumerate(("erased", "counted"))}
        with open(f"{c.dir}/old.jsonl", "w") as file:
            file.writelines(json.dumps(each | {"stream": stream, "time": "2024-05-01T09:30:00Z"}) + "\n" for stream, events in sent.items() for each in events)
        backup, keys = f"{c.dir}/backup", {stream: [each["metadata"] for each in events] for stream, events in sent.items()}
        for words in (("import", file.name, "--factor", 3), ("backup", "create", backup)):
            if (answer := await c.command(*words))[0] != 0:
                raise SetUpFailed(f"{words} failed: {answer}")
        every = {*keys["erased"], *keys["counted"]}
        if await keys_in(backup) != every:
            raise SetUpFailed("the events cannot be found in a backup's files, so their absence would show nothing")
        await erase(o, "erased", list(range(10)))
        await c.ask("PUT", path("counted", "/retention"), {"max_count": 10})
        kept = {*keys["erased"][10:], *keys["counted"][10:]}
        codes = (await c.command("backup", "create", backup, "--full"))[0], (await c.offline("backup", "prune", backup))[0]
        o.finding((189, 242), codes == (0, 0) and await keys_in(backup) == kept, f"a full backup and a prune exited with {codes}, or left other events than those that are kept")
        await export_and_import(o, "erased")
        await wipe(o, kept, set(keys["erased"][:10]))


async def keys_in(*folders):
    return set().union(*(await asyncio.to_thread(keys_in_files, *folders)).values())


async def export_and_import(o, stream):
    c, name = o.c, f"{o.c.dir}/export.jsonl"
    await c.command("export", name, "--prefix", stream)
    lines = [json.loads(line) for line in open(name)]
    with open(name, "w") as file:
        file.writelines(json.dumps(line | {"stream": "imported"}) + "\n" for line in lines)
    code, said = await c.command("import", name)
    o.finding((177, 190), [(line.get("erased"), line.get("erasure")) for line in lines] == [(True, None)] * 10 + [(None, None)] * 10 + [(None, True)], f"an export marks the wrong events: {lines}")
    o.finding(190, code == 0 and await read_all(c, "imported") == await read_all(c, stream), f"the import of an export with an erasure exited with {code}, or differs: {said[-2:]}")


async def wipe(o, kept, erased):
    c, deadline = o.c, now() + 360  # retention.md: an event is freed within 240 s, and two rounds of 30 s

    async def wiped():
        code, lines = await c.command("cluster", "wiped", "--now", "--wait", "6m", seconds=400)
        found = await gather(*(keys_in(f"{node.data}/node", node.memory) for node in c.nodes))
        o.finding((182, 185), code == 0 and all(kept <= each and not erased & each for each in found), f"a wipe exited with {code}, left erased events or took kept ones: {lines}")
        return all(each == kept for each in found)
    while not (clean := await wiped()) and now() < deadline:
        await sleep(15)
    o.finding(183, clean, "six minutes after a count took them, events are in a node's files, though it has just wiped those")
    node = o.node()
    os.mkdir(aside := f"{node.data}/set-aside-1")
    open(f"{aside}/journal", "w").close()
    code, lines = await c.command("cluster", "wiped")
    o.finding(184, code == 1 and "set-aside" in str(lines).replace("_", "-"), f"{node} has files that were set aside, and `cluster wiped` exited with {code}: {lines}")
    shutil.rmtree(aside)
    await node.stop()
    o.finding(184, (answer := await c.command("cluster", "wiped", "--timeout", 3))[0] == 1, f"{node} is dead, and `cluster wiped` gave {answer}")
