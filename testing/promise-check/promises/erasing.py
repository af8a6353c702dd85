"""Erasures through faults, waves and wipes. The episode has a cluster of its own, and judges that one's record and files itself."""
import asyncio, collections, ctypes, datetime, itertools, json, os, re, shutil, time
from asyncio import gather, sleep
from chaos import after, faults, repeated
from cluster import SetUpFailed, now
from episodes import heavy_standalone
from load import GRPC, outcome, path, seen

ERASURE, FOREIGN = -2, -1  # as load.seen gives them
FIRST_APPEND, KEY_IN_A_FILE = 77_700_000_000_000 // 64, re.compile(rb"77700\d{9}")  # an event's data and metadata begin with its key
GROUPS = ("fixed", "moving", "single")  # at factor 3, in one wave after another, and at factor 1


@heavy_standalone
async def erasures_through_faults(first, seconds=60):
    async with first.aside(nodes=4, members=3) as o:
        run = Erasing(o)
        try:
            await run.set_up()
            await run.with_clients(lambda: harm(o, run, seconds))
            await run.read_everything()
            o.finding(95, await run.export(), "an export of a healthy cluster failed")
            await run.save_and_restore()
            await run.wipe_and_search(must_end=True)
        finally:
            await run.end()


async def harm(o, run, seconds):
    """Last, a node comes back on a copy of its disk that has none of the later erasures."""
    c, node = o.c, o.node()
    copy = await node.copy_disk()
    await faults(o, after(seconds), 2)
    await o.settle()
    run.factors = (3,)
    async with run.between_waves:
        if not await c.until(lambda: o.wave("erase", 3), 90):
            raise SetUpFailed("the streams did not all reach factor 3")
        run.put_back = node
        await node.stop()
        node.reboot()
        shutil.rmtree(await node.swap_disk(copy))
        await o.new_id(node, "an old disk")
    await sleep(8)
    await o.settle()


class Erasing:
    def __init__(self, o):
        self.o, self.c, self.load, self.random = o, o.c, o.load, o.load.random
        self.streams = [f"erase/{group}/{i}" for group in GROUPS for i in range(6)]
        self.load.numbers, self.load.streams = itertools.count(FIRST_APPEND), {}
        self.keys, self.sent = collections.defaultdict(dict), collections.deque(maxlen=2000)  # by stream and position; recent appends
        self.erased_at, self.going, self.factors, self.between_waves = {}, True, (1, 1, 2, 3, 3), asyncio.Lock()
        self.named = set()  # the streams and positions that any erasure has named
        self.put_back = None  # the node whose files may be older than its last answer

    async def set_up(self):
        await self.load.connect()
        await self.load.connect_kurrent()
        self.o.ids = {node: (await self.c.listed(node)).get("id") for node in self.c.nodes}
        await gather(*map(self.append, self.streams * 5))
        await self.o.wave("erase/fixed", 3)

    async def with_clients(self, play):
        """Every node keeps a tail of the busiest streams open, so that later tails share it."""
        load = self.load
        standing = [self.standing_tail(stream, via) for stream in self.streams[::6] for via in ("java", *(node.name for node in self.c.nodes))]
        background = [load.spawn(work) for work in (self.keep_waving(), self.keep_wiping(), self.keep_saving())]
        clients = [load.spawn(work) for work in (*standing, *(self.client() for _ in range(24)))]
        await play()
        self.going = load.tailing = False
        await asyncio.wait(background + clients, timeout=150)

    async def end(self):
        await self.load.disconnect()
        self.c.file.flush()
        judge([json.loads(line) for line in open(self.c.file.name)], self.c.beside)

    # The clients

    def anyone(self):
        via = self.load.anyone()
        return GRPC + via if via != "java" and self.random.random() < 0.3 else via

    async def client(self):
        while self.going:
            stream, dice = self.streams[6 * self.random.randrange(3) + int(6 * self.random.random() ** 3)], self.random.random()
            end = self.load.end[stream]
            if dice < 0.45:
                await self.append(stream, self.random.choice((None, None, end)))
            elif dice < 0.55 and now() - (old := self.random.choice(self.sent))["began"] < 100:
                await self.load.send(old, self.anyone())
            elif dice < 0.8:
                await self.load.read(stream, self.random.randrange(end + 1), 60, self.random.random() < 0.3, self.anyone())
            else:
                await self.erase(stream)
            await sleep(0.05)

    async def append(self, stream, expected=None):
        append = self.load.new(stream, expected)
        self.sent.append(append)
        entry = await self.load.insist(append, 5, self.anyone())
        if entry["r"] == "ok":
            self.keys[stream] |= {entry["first"] + k: append["a"] * 64 + k for k in range(append["n"])}

    async def erase(self, stream):
        """Mostly recent events, which are still in caches. As soon as it is answered, they are asked for in every way."""
        random, end, via, began = self.random, self.load.end[stream], self.load.anyone(), now()
        positions = sorted({max(0, end - 1 - int(random.choice((5, 30, end)) * random.random())) for _ in range(random.choice((1, 1, 3, 8)))})
        positions += [end + 10**6] * (random.random() < 0.05)
        self.named |= {(stream, position) for position in positions}
        entry = {"t": "erase", "s": stream, "positions": positions, "via": via, "t0": began}
        with self.load.unknown_if_cancelled(entry):
            if via == "java":
                word, rest = await self.load.call("erase", stream, ",".join(map(str, positions)))
                answer = {"r": word, "at": int(rest)} if word == "ok" else {"r": word, "why": rest}
            else:
                status, reply = await self.c.named[via].http("POST", path(stream, "/erase"), {"positions": positions})
                answer = outcome(status, reply) | {"at": reply.get("position")}
        self.c.record(**entry, t1=now(), **answer)
        if answer["r"] == "ok":
            for position in positions:
                self.erased_at.setdefault((stream, position), time.time())
            self.load.spawn(self.load.tail(stream, positions[-1], 0.4, self.anyone()))
            await gather(self.load.read(stream, positions[0], 10, via=self.anyone()), self.load.read(stream, positions[-1], 10, True, self.anyone()))

    async def standing_tail(self, stream, via):
        while self.going:
            await self.load.tail(stream, self.load.end[stream], 20, via)

    async def read_everything(self):
        for stream in self.streams:
            await self.read_as(stream, stream, "java", now())

    async def read_as(self, stream, name, via, began):
        """Records all that `name` holds as one read of the stream."""
        events = []
        while (reply := (await self.c.ask("GET", path(name, f"/events?from={len(events)}"), seconds=30))[1]).get("events"):
            events += map(seen, reply["events"])
        self.c.finding(31, "events" in reply, f"{name} cannot be read: {reply}")
        self.c.record(t="read", s=stream, via=via, whole=True, t0=began, t1=now(), r="ok", ev=events, back=False, **{"from": 0})

    # The operator

    async def keep_waving(self):
        while self.going:
            async with self.between_waves:
                factor = self.random.choice(self.factors)
                await self.o.wave("erase/moving", factor, self.random.sample(self.c.nodes, factor))
            await sleep(self.random.random() * 2)

    async def keep_saving(self):
        """Each generation builds on those that still hold the content."""
        while self.going:
            await self.export()
            await self.c.command("backup", "create", f"{self.c.dir}/backup", "--prefix", "erase/", "--unpaced")
            await sleep(5)

    async def export(self):
        file, began = f"{self.c.dir}/export-{next(self.load.calls)}.jsonl", now()
        if (await self.c.command("export", file, "--prefix", "erase/", "--unpaced"))[0] != 0:
            return False
        for stream, lines in itertools.groupby(sorted(map(json.loads, open(file)), key=lambda line: line["stream"]), lambda line: line["stream"]):
            self.c.record(t="read", s=stream, via="export", whole=True, t0=began, t1=now(), r="ok", ev=[*map(seen, lines)], back=False, **{"from": 0})
        os.remove(file)
        return True

    async def save_and_restore(self):
        folder = f"{self.c.dir}/backup"
        began, _, code, lines = await repeated(self.o, "backup", "create", folder, "--prefix", "erase/", "--unpaced")
        if code == 0:
            code, lines = await self.c.command("backup", "restore", folder, "--prefix", "erase/", "--as", "restored/", "--unpaced")
        if self.c.finding(154, code == 0, f"a backup or a restore of streams with erasures exited with {code}: {lines[-3:]}"):
            for stream in self.streams:
                await self.read_as(stream, stream.replace("erase/", "restored/"), "restore", began)

    async def keep_wiping(self):
        while self.going:
            await self.wipe_and_search(must_end=False)

    async def wipe_and_search(self, must_end):
        """Whatever time the command gives for a node, its files must hold nothing that was erased before then."""
        code, lines = await self.c.command("cluster", "wiped", "--now", "--wait", "6m" if must_end else "30s", seconds=400)
        if must_end:
            self.c.finding((155, 185), code == 0, f"a wipe of a healthy cluster exited with {code}: {lines}")
        found = set()
        for line in [line for report in lines if isinstance(report, dict) for line in report["nodes"] if line["wiped_before"]]:
            node, before = self.c.named[line["name"]], datetime.datetime.fromisoformat(line["wiped_before"]).timestamp()
            gone = {self.keys[stream].get(position) for (stream, position), at in self.erased_at.items() if at < before}
            files = await asyncio.to_thread(keys_in_files, f"{node.data}/node", node.memory)
            left = {file: sorted(keys & gone)[:3] for file, keys in files.items() if keys & gone}
            if gone and (must_end or node is not self.put_back):
                self.c.finding((155, 182), not left, f"{node} is wiped before {line['wiped_before']}, and holds events that were erased earlier: {left}")
            found = found.union(*files.values())
        if must_end and code == 0:
            kept = {key for stream, keys in self.keys.items() for position, key in keys.items() if (stream, position) not in self.named}
            self.c.finding((155, 182), kept <= found, f"the files hold only {len(found & kept)} of the {len(kept)} events that nobody erased")


def keys_in_files(*folders):
    """Also looks into whatever begins like a zstd frame."""
    zstd, out, found = ctypes.CDLL("libzstd.so.1"), ctypes.create_string_buffer(1 << 23), {}
    zstd.ZSTD_findFrameCompressedSize.restype = zstd.ZSTD_decompress.restype = ctypes.c_ssize_t
    for file in [f"{top}/{name}" for folder in folders for top, _, names in os.walk(folder) for name in names]:
        try:
            parts = [raw := open(file, "rb").read()]
        except FileNotFoundError:
            continue
        for magic in re.finditer(rb"\x28\xb5\x2f\xfd", raw):
            frame = raw[magic.start():magic.start() + (1 << 20)]
            size = zstd.ZSTD_findFrameCompressedSize(frame, ctypes.c_size_t(len(frame)))
            if size > 0 and (length := zstd.ZSTD_decompress(out, ctypes.c_size_t(len(out)), frame, ctypes.c_size_t(size))) > 0:
                parts.append(ctypes.string_at(out, length))
        found[file] = {int(key) for part in parts for key in KEY_IN_A_FILE.findall(part)}
    return found


def judge(record, first):
    """Holds every event that was shown against the erasures and appends of its stream."""
    tested, kinds = collections.Counter(), collections.defaultdict(list)
    answered, asked, held, places, acknowledged = {}, {}, {}, {}, collections.defaultdict(list)

    def check(promises, holds, what, entry):
        if holds:
            tested.update(promises if isinstance(promises, tuple) else [promises])
        else:
            first.finding(promises, False, f"{what}: {str({name: value for name, value in entry.items() if name not in ('ev', 'got')})[:400]}")

    def place(entry, position, key):
        check(1, held.setdefault((entry["s"], position), key) == key, f"position {position} has both {held[entry['s'], position]} and {key}", entry)
        check(8, key == ERASURE or places.setdefault(key, position) == position, f"{key} is at both {places.get(key)} and {position}", entry)

    for entry in record:
        kinds[entry["t"]].append(entry)
    for failure in kinds["harness"]:
        first.record(**failure)
    for entry in kinds["erase"]:
        beyond = entry["positions"][-1] >= 10**6
        check((154, 175) if beyond else 154, entry["r"] in ("invalid" if beyond else "ok", "refused", "unknown"), "an erasure got the wrong answer", entry)
        for spot in [(entry["s"], position) for position in entry["positions"] if not beyond and entry["r"] in ("ok", "unknown")]:
            asked[spot] = min(asked.get(spot, entry["t0"]), entry["t0"])
            if entry["r"] == "ok":
                answered[spot] = min(answered.get(spot, entry["t1"]), entry["t1"])
        if entry["r"] == "ok":
            place(entry, entry["at"], ERASURE)
            acknowledged[entry["s"]].append((entry["t1"], entry["at"] + 1))
    for entry in kinds["append"]:
        check(8, entry["r"] in ("ok", "conflict", "refused", "unknown"), "an append or its retry got the wrong answer", entry)
        if entry["r"] == "ok":
            check(5, entry["exp"] in (None, entry["first"]), "an append is not at its expected position", entry)
            acknowledged[entry["s"]].append((entry["t1"], entry["next"]))
            for k in range(entry["n"]):
                place(entry, entry["first"] + k, entry["a"] * 64 + k)
    stored_at = {}
    for entry in sorted(kinds["append"], key=lambda entry: entry["t1"]):
        if entry["r"] == "ok":
            stored_at.setdefault(entry["a"], entry["t1"])
        elif entry["r"] == "conflict":
            check(9, stored_at.get(entry["a"], entry["t1"]) > entry["t0"], "a retry conflicts with itself", entry)
    times = {}
    for entry in kinds["read"] + kinds["tail"]:
        events = entry.get("ev", []) if entry["t"] == "read" else [event for _, batch in entry["got"] for event in batch]
        step = -1 if entry.get("back") else 1
        check(14, all(b[0] - a[0] == step for a, b in zip(events, events[1:])) and (step < 0 or not events or events[0][0] == entry["from"]), "positions are not dense", entry)
        if entry.get("whole"):
            check(16, all(end <= len(events) for at, end in acknowledged[entry["s"]] if at < entry["t0"]), f"it ends early, at {len(events)}", entry)
        for position, key, millis in events:
            spot = entry["s"], position
            check(15, key != FOREIGN, f"position {position} has bytes that nobody sent", entry)
            if key == FOREIGN:
                continue
            place(entry, position, key if key == ERASURE else abs(key))
            check((18, 172) if key < ERASURE else 18, millis is None or times.setdefault(spot, millis) == millis, f"the time of position {position} has changed", entry)
            if key < ERASURE:
                check(154, asked.get(spot, entry["t1"]) < entry["t1"], f"position {position} is erased, and nobody had asked for that", entry)
            elif key != ERASURE and spot in answered:
                check((154, 171), entry["t0"] < answered[spot], f"position {position} is shown {entry['t0'] - answered[spot]:.3f} s after its erasure was answered", entry)
    first.record(t="tested", counts=tested)
    first.say("erasures:", dict(collections.Counter(entry["r"] for entry in kinds["erase"])), "comparisons:", dict(tested), loud=True)
