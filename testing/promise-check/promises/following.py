"""The feed of all streams, through faults of its workers and of the servers. The episode has a cluster of its own, and judges that one's record itself."""
import asyncio, collections, copy, itertools, json, math, os, signal, subprocess
from asyncio import gather, sleep
from chaos import after, faults
from cluster import SetUpFailed, launcher, now
from episodes import heavy_standalone
from erasing import ERASURE, FOREIGN, GROUPS, Erasing
from load import seen

PROMISE, PREFIX = 156, "follow/"
ALSO_JUDGED = dict.fromkeys(("skipped", "truncated", "deleted", "told"), (196,)) | {"arrives": (202,)}  # by the kind of comparison
CATCH_UP_SECONDS = 60  # the guide gives half a minute for a notice, and twelve seconds for a dead worker's partitions


@heavy_standalone
async def feed_through_faults(first, seconds=45):
    async with first.aside(nodes=4, members=3) as o:
        run = Following(o)
        try:
            await run.set_up()
            await run.harm(seconds)
            await run.catch_up()
        finally:
            await run.end()
        record = run.record()
        (tested, broken), (tested_late, broken_late) = judge(record, "pair"), judge(record, "late")
        tested, broken = tested + tested_late, broken + broken_late
        for text in broken[:50]:
            first.finding((PROMISE, *ALSO_JUDGED.get(text.partition(":")[0], ())), False, text)
        for failure in [entry for entry in record if entry["t"] == "harness"]:
            first.c.record(**failure)
        for kind, count in tested.items():
            first.c.record(t="tested", counts=dict.fromkeys((PROMISE, *ALSO_JUDGED.get(kind, ())), count))
        first.c.say("the feed:", dict(tested), "broken:", len(broken), loud=True)
        if not broken and (missed := unnoticed(record)):
            raise SetUpFailed(f"the feed's judge passes a record with {missed}")


class Following(Erasing):
    """It appends and erases as its parent does. Of each group's streams, the first three are never truncated, and the last two are deleted for good."""

    def __init__(self, o):
        super().__init__(o)
        self.streams = [f"{PREFIX}{group}/{i}" for group in GROUPS for i in range(10)]
        self.workers, self.readers = [], []

    async def set_up(self):
        await self.load.connect()
        self.o.ids = {node: (await self.c.listed(node)).get("id") for node in self.c.nodes}
        await self.c.command("settings", "--default-factor", 1)
        code, lines = await self.c.command("feed", "enable")
        if code != 0:
            raise SetUpFailed(f"the feed was not enabled: {lines}")
        self.pair = await gather(self.start("pair"), self.start("pair"))
        await asyncio.wait_for(gather(*(worker.following.wait() for worker in self.pair)), 40)
        await gather(*map(self.append, self.streams * 2))
        await self.o.wave(f"{PREFIX}fixed", 3)

    async def harm(self, seconds):
        over = after(seconds)
        tasks = [self.load.spawn(work) for work in (self.keep_waving(), self.harm_workers(), self.delete_for_good(seconds), *(self.client() for _ in range(12)))]
        await faults(self.o, over, 2)
        self.going = False  # the last appends meet the last faults, and no later one prompts their notices
        await self.o.settle()
        await asyncio.wait(tasks, timeout=90)

    async def catch_up(self):
        """A second group begins now, with the oldest news."""
        await self.start("late", "--from", "start")
        for stream in self.streams:
            if (await self.load.read(stream, 0, 1, via="java"))["r"] != "deleted":
                await self.read_kept(stream)
        deadline = now() + CATCH_UP_SECONDS
        while now() < deadline and any(judge(self.record(), group)[1] for group in ("pair", "late")):
            await sleep(3)

    async def read_kept(self, stream):
        start = 0
        while events := (entry := await self.load.read(stream, start, 500, via="java")).get("ev"):
            start = events[-1][0] + 1
        self.c.record(t="final", s=stream, r=entry["r"])

    def record(self):
        self.c.file.flush()
        with open(self.c.file.name) as file:
            return [json.loads(line) for line in file]

    async def end(self):
        await self.load.disconnect()
        for worker in self.workers:
            self.stop(worker, signal.SIGKILL)
        await gather(*self.readers)

    # The workers

    async def start(self, group, *options):
        began = now()
        worker = await asyncio.create_subprocess_exec(launcher(), "feed", "follow", "--group", group, "--prefix", PREFIX, *options, "--json", "--connect", self.c.addresses(self.c.nodes),
                                                      env=os.environ | {"STREAMLIFT_JAVA_OPTS": f"-Xmx300m {self.c.java_options}"},
                                                      stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, limit=1 << 26)
        worker.following, worker.stopped = asyncio.Event(), False
        self.workers.append(worker)
        self.readers.append(asyncio.ensure_future(self.listen(worker, {"group": group, "worker": len(self.workers), "started": began})))
        return worker

    async def listen(self, worker, who):
        async def items():
            while (line := await worker.stdout.readline()).endswith(b"\n"):
                item = json.loads(line)
                shown = {"kind": "event", "stream": item["stream"], "ev": seen(item)} if item["kind"] == "event" else item
                self.c.record(t="item", t0=now(), **who, **shown)

        async def words():
            said = []
            while line := await worker.stderr.readline():
                said.append(line.decode().strip())
                if line.startswith(b"Following"):
                    worker.following.set()
            return said
        said = (await gather(items(), words()))[1]
        self.c.record(t="exit", t0=now(), code=await worker.wait(), asked=worker.stopped, following=worker.following.is_set(), said=said[-4:], **who)

    def stop(self, worker, how):
        if worker.returncode is None:
            worker.stopped = True
            worker.send_signal(how)

    async def harm_workers(self):
        """A long pause outlasts the worker's leases."""
        harms = itertools.cycle(self.random.sample((signal.SIGKILL, signal.SIGTERM, 16, 3), 4))
        while self.going:
            await sleep(self.random.uniform(2, 6))
            at, harm = self.random.randrange(2), next(harms)
            if isinstance(harm, signal.Signals):
                self.stop(self.pair[at], harm)
                await self.pair[at].wait()
            elif self.pair[at].returncode is None:
                self.pair[at].send_signal(signal.SIGSTOP)
                await sleep(harm)
                self.pair[at].send_signal(signal.SIGCONT)
            for at, worker in enumerate(self.pair):
                if worker.returncode is not None:
                    self.pair[at] = await self.start("pair")

    # The clients and the operator

    def anyone(self):
        return self.load.anyone()

    async def client(self):
        while self.going:
            stream, dice = self.random.choice(self.streams), self.random.random()
            if dice < 0.85:
                await self.append(stream)
            elif dice < 0.95 or int(stream[-1]) < 3:
                await self.erase(stream)
            elif dice < 0.99:
                await self.load.change(stream, "truncate", max(0, self.load.end[stream] - self.random.randrange(20)))
            else:
                await self.load.change(stream, "delete")
            await sleep(0.05)

    async def delete_for_good(self, seconds):
        doomed = [stream for stream in self.streams if int(stream[-1]) >= 8]
        for stream in self.random.sample(doomed, len(doomed)):
            await sleep(seconds / 8)
            if self.going:
                await self.load.change(stream, "for_good")

    async def keep_waving(self):
        while self.going:
            factor = self.random.choice(self.factors)
            await self.o.wave(f"{PREFIX}moving", factor, self.random.sample(self.c.nodes, factor))
            await sleep(self.random.random() * 2)


def judge(record, group):
    """Returns the comparisons by kind, and what is broken."""
    tested, broken, kinds = collections.Counter(), [], collections.defaultdict(list)

    def check(kind, holds, what):
        tested[kind] += 1
        if not holds:
            broken.append(f"{kind}: group {group} {what}")

    for entry in record:
        if entry.get("group", group) == group:
            kinds[entry["t"]].append(entry)
    stored, erased_at, named, may_go, first_kept, may_end, ended = {}, {}, set(), collections.Counter(), collections.Counter(), set(), set()
    for entry in kinds["read"]:
        stored |= {(entry["s"], position): key if key == ERASURE else abs(key) for position, key, _ in entry.get("ev", ())}
    for entry in kinds["append"]:
        if entry["r"] == "ok":
            stored |= {(entry["s"], entry["first"] + k): entry["a"] * 64 + k for k in range(entry["n"])}
    for entry in kinds["erase"]:
        spots = [(entry["s"], position) for position in entry["positions"]]
        named |= set(spots if entry["r"] in ("ok", "unknown") else ())
        if entry["r"] == "ok":
            stored[entry["s"], entry["at"]] = ERASURE
            erased_at |= {spot: min(entry["t1"], erased_at.get(spot, math.inf)) for spot in spots}
    for entry in [entry for entry in kinds["change"] if entry["r"] in ("ok", "unknown")]:
        stream, answered = entry["s"], entry["r"] == "ok"
        below = entry["amount"] if entry["op"] == "truncate" else entry.get("first", math.inf) if entry["op"] == "delete" else math.inf
        may_go[stream] = max(may_go[stream], below)
        if entry["op"] == "for_good":
            may_end.add(stream)
            ended |= {stream} if answered else set()
        elif answered and below < math.inf:
            first_kept[stream] = max(first_kept[stream], below)
    unsure = {(entry["s"], entry["a"]) for entry in kinds["append"] if entry["r"] == "unknown"} | {(entry["s"], ERASURE) for entry in kinds["erase"] if entry["r"] == "unknown"}

    given, reached, told_kept, told_ended = {}, collections.Counter(), collections.Counter(), set()
    for item in kinds["item"]:
        stream, kind = item.get("stream"), item["kind"]
        if kind == "event":
            position, shown, _ = item["ev"]
            spot, key = (stream, position), shown if shown in (ERASURE, FOREIGN) else abs(shown)
            unseen = position < may_go[stream] and (stream, key if key < 0 else key // 64) in unsure  # it went before any client learnt its position
            check("committed", (stored[spot] == key if spot in stored else unseen) and given.setdefault(spot, key) == key, f"was given {item}, where the stream has {stored.get(spot)}")
            check("order", position <= reached[stream], f"was given {item} when it had reached {reached[stream]}")
            reached[stream] = max(reached[stream], position + 1)
            if shown < ERASURE or spot in erased_at:
                check("erased", spot in named if shown < ERASURE else shown == ERASURE or item["started"] < erased_at[spot], f"was given {item}, and its erasure was answered at {erased_at.get(spot)}")
        elif kind == "skipped":
            check("skipped", item["from"] <= reached[stream] and item["to_exclusive"] <= may_go[stream], f"was told {item} at {reached[stream]}, and only events below {may_go[stream]} may have gone")
            reached[stream] = max(reached[stream], item["to_exclusive"])
        elif kind == "truncated":
            check("truncated", item["first_kept"] <= may_go[stream], f"was told {item}, and only events below {may_go[stream]} may have gone")
            told_kept[stream] = max(told_kept[stream], item["first_kept"])
            reached[stream] = max(reached[stream], item["first_kept"])
        else:
            check("deleted", kind == "deleted" and stream in may_end, f"was told {item} for no reason")
            told_ended.add(stream)
    for stream, position in stored:
        check("arrives", (stream, position) in given or stream in told_ended or position < min(reached[stream], may_go[stream]), f"was never given position {position} of {stream}")
    for stream, below in first_kept.items():
        check("told", told_kept[stream] >= below or stream in told_ended, f"was not told that {stream} begins at {below}, but only {told_kept[stream]}")
    for stream in ended:
        check("told", stream in told_ended, f"was not told that {stream} has been deleted")
    for entry in kinds["final"]:
        check("readable", entry["r"] == "ok", f"cannot be judged on {entry}")
    for entry in kinds["exit"]:
        check("goes on", entry["asked"] or not entry["following"], f"has a worker that ended by itself: {entry}")
    return tested, broken


def unnoticed(record):
    """Doctors a sound record in several ways, and returns those that the judge lets pass."""
    def items(kind):
        return [entry for entry in record if entry["t"] == "item" and entry["group"] == "pair" and entry["kind"] == kind]

    def without(entries):
        gone = set(map(id, entries))
        return [entry for entry in record if id(entry) not in gone]

    whole = [item for item in items("event") if item["stream"].endswith("/0")]
    last = max(whole, key=lambda item: item["ev"][0])
    stream, (position, _, millis) = last["stream"], last["ev"]
    erasure = next(entry for entry in record if entry["t"] == "erase" and entry["r"] == "ok" and entry["s"].endswith("/0") and any(
        item["stream"] == entry["s"] and item["ev"][0] == entry["positions"][0] and item["ev"][1] != ERASURE for item in whole))
    erased = copy.deepcopy(next(item for item in whole if item["stream"] == erasure["s"] and item["ev"][0] == erasure["positions"][0]))
    erased["ev"][1], erased["started"] = abs(erased["ev"][1]), erasure["t1"] + 1
    doctored = {"a missing event": ("arrives", without(item for item in whole if item["stream"] == stream and item["ev"][0] == position)),
                "an event that is early": ("order", [last, *record]),
                "a wrong id": ("committed", [*record, last | {"ev": [position, 64, millis]}]),
                "an uncommitted event": ("committed", [*record, last | {"ev": [position + 1, 64, millis]}]),
                "erased content": ("erased", [*record, erased]),
                "a false skip": ("skipped", [*record, last | {"kind": "skipped", "from": 0, "to_exclusive": 1}]),
                "no truncation": ("told", without(items("truncated"))),
                "no deletion": ("told", without(items("deleted")))}
    return [name for name, (kind, changed) in doctored.items() if not any(text.startswith(kind) for text in judge(changed, "pair")[1])]
