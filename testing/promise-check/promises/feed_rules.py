"""The rules of the feed, one case at a time, through workers over HTTP."""
import contextlib, json, uuid
from asyncio import gather, sleep
from cluster import SetUpFailed
from episodes import standalone
from ledger import read_all, tail_messages
from load import path

NOTICE_SECONDS = 45  # for "about half a minute" after a crash, and twelve for a dead worker's partitions


class Worker:
    def __init__(self, o, heard):
        self.o, self.heard, self.acknowledged = o, heard, 0

    @property
    def items(self):
        return [message for message in self.heard.messages if message.kind not in ("worker", "error")]

    def of(self, stream):
        """What it was given of that stream: the position and the data of each event, and the kind and the fields of any other item."""
        return [each for kind, _, data in self.items if data.get("stream") == stream
                for each in ([(e["position"], e.get("data")) for e in data["events"]] if kind == "events" else [(kind, *(v for name, v in sorted(data.items()) if name != "stream"))])]

    async def acknowledge(self, node):
        through = int(self.items[-1].id)
        status, _ = await node.http("POST", f"/v1/feed/workers/{self.heard.messages[0].data['id']}/ack", {"through": through})
        self.acknowledged = through if status == 200 else self.acknowledged
        return status

    async def gets(self, stream, *wanted, seconds=NOTICE_SECONDS):
        """Acknowledges every item until it has been given all of these."""
        async def given():
            if self.items and int(self.items[-1].id) > self.acknowledged:
                await self.acknowledge(self.o.random.choice(self.o.c.present()))
            return all(each in self.of(stream) for each in wanted)
        return await self.o.c.until(given, seconds)


@contextlib.asynccontextmanager
async def worker(o, node, group, prefix="chat/", start="end"):
    async with tail_messages(node, "POST", f"/v1/feed/groups/{group}/workers", {"prefix": prefix, "from": start}) as heard:
        await heard.until(lambda: heard.messages)
        yield Worker(o, heard)


async def post(o, stream, data):
    if (answer := await o.post(stream, data, id=str(uuid.uuid4())))[0] != 200:
        raise SetUpFailed(f"{stream} took no append: {answer}")


async def enable(o):
    if (answer := await o.c.command("feed", "enable", "--partitions", 2))[0] != 0:
        raise SetUpFailed(f"the feed was not enabled: {answer}")


@standalone
async def rules_of_the_feed(first):
    async with first.aside() as o:
        c, node = o.c, o.node()
        async with worker(o, node, "early") as early:
            o.finding((192, 206), early.heard.status == 404, f"with the feed off, the start of a worker got {early.heard.status}")
        await post(o, "$feed/mine", "an application's")
        o.finding(193, (answer := await c.command("feed", "enable"))[0] == 1, f"an application has a stream under $feed/, and `feed enable` gave {answer}")
        await c.ask("DELETE", path("$feed/mine", "?for_good=true"))
        await enable(o)
        await post(o, "chat/1", "before the group")
        await sleep(3)
        await acknowledge_in_turn(o, node)
        await hear_of_deletions(o, node)
        await own_streams(o)


async def acknowledge_in_turn(o, node):
    async with worker(o, node, "g") as idle:
        await gather(post(o, "chat/2", "a"), post(o, "other/1", "not the group's"))
        o.finding(194, await idle.heard.until(lambda: idle.of("chat/2"), NOTICE_SECONDS), f"a group was not given the first append after it was made: {idle.heard.messages}")
        await post(o, "chat/2", "b")
        await sleep(3)
        o.finding(203, idle.of("chat/2") == [(0, "a")], f"a worker acknowledged nothing, and was given {idle.of('chat/2')}")
    async with worker(o, node, "g", "other/") as wrong:
        o.finding(206, wrong.heard.status == 400, f"a worker with another prefix than its group's got {wrong.heard.status}")
    async with worker(o, node, "g") as second:
        await second.heard.until(lambda: second.of("chat/2"), NOTICE_SECONDS)
        if o.finding((156, 203), second.of("chat/2")[:1] == [(0, "a")], f"an item was not acknowledged, and the next worker was given {second.of('chat/2')}"):
            await second.gets("chat/2", (1, "b"))
            for position, other in enumerate(o.c.nodes, 2):
                status = await second.acknowledge(other)
                await post(o, "chat/2", other.name)
                o.finding(204, status == 200 and await second.heard.until(lambda: (position, other.name) in second.of("chat/2")), f"a worker on {node} acknowledged at {other}, got {status}, and has {second.of('chat/2')}")
        o.finding(203, [int(item.id) for item in second.items] == list(range(1, len(second.items) + 1)), f"a worker's items have the numbers {[item.id for item in second.items]}")
        o.finding(194, not any(each.of("other/1") for each in (idle, second)), "a group was given a stream outside its prefix")
    async with worker(o, node, "old", start="start") as old:
        o.finding(194, await old.gets("chat/1", (0, "before the group")), f"a group from the start was given {old.of('chat/1')}")


async def hear_of_deletions(o, node):
    c = o.c
    async with worker(o, node, "deletions") as hearing:
        for stream in ("chat/counted", "chat/truncated", "chat/deleted"):
            for data in "abc":
                await post(o, stream, data)
            await hearing.gets(stream, (2, "c"))
        await c.ask("PUT", path("chat/counted", "/retention"), {"max_count": 1})
        await c.ask("POST", path("chat/truncated", "/truncate"), {"before": 2})
        await c.ask("DELETE", path("chat/deleted", "?for_good=true"))
        await post(o, "chat/counted", "d")
        for stream, wanted in (("chat/truncated", ("truncated", 2)), ("chat/deleted", ("deleted",)), ("chat/counted", (3, "d"))):
            o.finding(196, await hearing.gets(stream, wanted), f"a group was given {hearing.of(stream)} of {stream}, and not {wanted}")
        o.finding(196, all(each[0] != "truncated" for each in hearing.of("chat/counted")), f"a count took events, and a group was told {hearing.of('chat/counted')}")
        code, lines = await c.command("feed", "group", "delete", "deletions")
        await hearing.heard.until(lambda: hearing.heard.error, 20)
        o.finding(208, code == 0 and hearing.heard.error == "deleted", f"the deletion of a group exited with {code}, and its worker ended with {hearing.heard.error}: {lines}")


async def own_streams(o):
    c = o.c

    async def factors():
        return {each["stream"]: each["factor"] for each in (await c.ask("GET", "/v1/streams?prefix=%24feed%2F&limit=1000"))[1]["streams"]}
    code, _ = await c.command("wave", "start", "--all", "--factor", 1, "--watch", seconds=150)
    o.finding(210, code == 0 and set((await factors()).values()) == {3}, f"a wave of all streams to factor 1 exited with {code}, or the feed's streams have other factors than 3: {await factors()}")
    codes = [(await c.command(*words))[0] for words in (("export", f"{c.dir}/export.jsonl"), ("backup", "create", f"{c.dir}/backup"), ("backup", "restore", f"{c.dir}/backup", "--prefix", "", "--as", "copy/"))]
    exported = {json.loads(line)["stream"] for line in open(f"{c.dir}/export.jsonl")}
    restored = {each["stream"].removeprefix("copy/") for each in (await c.ask("GET", "/v1/streams?prefix=copy%2F&limit=1000"))[1]["streams"]}
    o.finding(212, codes == [0, 0, 0] and all("chat/1" in names and not any(name.startswith("$feed/") for name in names) for names in (exported, restored)),
              f"an export, a backup and its restore exited with {codes}, and have {exported} and {restored}")


@standalone
async def feed_through_a_forced_recovery(first):
    """A stream's only node dies with news that it has yet to give. Later its disk is lost, and an older one gives the same positions to other events."""
    async with first.aside() as o:
        c, (owner, other, _) = o.c, o.c.nodes
        await enable(o)
        async with worker(o, other, "g", "own/") as following:
            lone, beside = [await o.own_stream(1, [node], recorded=False) for node in (owner, other)]
            older = await owner.copy_disk()
            await post(o, lone, "last")
            await owner.stop()
            await post(o, beside, "meanwhile")
            o.finding(201, await following.gets(beside, (1, "meanwhile")), f"beside a stream whose node is dead, a group was given {following.of(beside)}")
            await o.restart(owner)
            o.finding((156, 201, 202), await following.gets(lone, (1, "last")), f"a node died just after an append and returned, and a group was given {following.of(lone)}")
            await post(o, lone, "lost")
            await following.gets(lone, (2, "lost"))
            await recover_from(o, owner, older)
            await post(o, lone, "new")
            events = [(e["position"], e["data"]) for e in await read_all(c, lone)]
            await following.gets(lone, events[-1])
            o.finding((156, 197), copy_from(following.of(lone)) == dict(events), f"after a recovery {lone} has {events}, and a group was given {following.of(lone)}")


def copy_from(given):
    """What a handler holds that does as feed.md says."""
    held, epochs = {}, set()
    for first, *rest in given:
        if first != "recovered":
            held[first] = rest[0]
        elif (epoch := rest[1]) not in epochs:
            epochs.add(epoch)
            held = {position: data for position, data in held.items() if position < rest[0]}
    return held


async def recover_from(o, node, older):
    """The node loses its disk, and its streams at factor 1 are recovered from that copy."""
    await o.c.until(o.c.healthy, 60)
    await node.stop()
    await node.swap_disk()
    node.start("--replace-lost-disk")
    if not await node.serving():
        raise SetUpFailed(f"the disk was not replaced: {node.last_words()}")
    code, lines = await o.c.command("stream", "recover", "--all", "--from-dir", f"{older}/node", "--accept-data-loss", seconds=330)
    o.finding(122, code == 0, f"a recovery from an older disk exits {code}: {lines[-3:]}")
