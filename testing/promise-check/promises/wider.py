"""More kinds of request: limits, metadata, "stream exists", defaults, heads, listings, times and sets of tails. They come in uneven phases, on top of the plain mix."""
import asyncio, collections, contextlib, json, time, urllib.parse, uuid
from checks import NEVER
from cluster import now, read_body, read_head
from load import GRPC, Load, iso, outcome, path, position_of, seen

UNSET_REVISION = 2**52  # A stream that has limits and has never had metadata shows them at a revision above this.
WIDER_SHARE, BIG_SHARE = 0.4, 0.002  # these requests, and those about large events, for each one of the plain mix
PREFIXES = ("xdfl/", "xdfl/a/", "xdfl/a/b/")
FOLLOWED = ("steady", "wave0", "del", "xlim", "xfix", "xlife", "xplain", "quiet")


class WiderLoad(Load):
    """The streams whose names begin with x are those that chaos.py saves and restores."""

    GROUPS = Load.GROUPS | {"xlim": 20, "xfix": 10, "xlife": 14, "xplain": 12, "xdfl": 1, "cold": 1500, "big": 4, "xbig": 2}
    MOVING = Load.MOVING | dict.fromkeys(("xlim", "xfix", "xlife", "xplain", "xdfl", "big", "xbig"), 12) | {"cold": 60}

    def __init__(self, *args):
        super().__init__(*args)
        self.epoch, self.revision, self.sets, self.version = collections.defaultdict(lambda: 1), collections.defaultdict(int), collections.deque(maxlen=300), 0
        self.special = collections.deque(maxlen=3000)

    def new(self, stream, expected=None, count=None):
        """An append whose number is a multiple of 2003 has events of 60 KB."""
        append = super().new(stream, expected, count)
        return append | {"a": 2003 * (NEVER + append["a"])} if "big/" in stream else append

    def big_request(self):
        stream, dice = self.random.choice(self.streams["big"] + self.streams["xbig"]), self.random.random()
        end = self.end[stream]
        if dice < 0.7:
            return self.append(stream, self.random.choice((None, end)))
        if dice < 0.72 and stream == "big/0":
            return self.change(stream, "truncate", max(0, end - self.random.randrange(600)))
        if dice < 0.74 and self.busy["big"] < 5:
            return self.tail(stream, max(0, end - self.random.randrange(300)), 8, self.random.choice((None, self.grpc())))
        return self.read(stream, self.random.randint(0, end), self.random.choice((3, 3, 20, 90)), self.random.random() < 0.4, self.grpc() if dice > 0.97 else None)

    async def request(self, entry, *rest, **more):
        entry = await super().request(entry, *rest, **more)
        self.epoch[entry["s"]] = max(self.epoch[entry["s"]], entry.get("epoch", 0))
        return entry

    def any_node(self):
        nodes = [node for node in self.cluster.nodes if node.running and (not node.absence or self.random.random() < 0.1)]
        return self.random.choice(nodes or self.cluster.nodes)

    def grpc(self):
        return GRPC + self.random.choice(self.cluster.present() or self.cluster.nodes).name

    def some_limits(self):
        tag, random = NEVER + next(self.numbers), self.random
        return random.choice(([tag, random.choice((1, 2, 7, 50))], [random.choice((1, 2, 4, 9)), tag], [tag, 0], [0, tag], [0, 0]))

    async def limit(self, stream, limits, epoch=None, expected=None, before=0, via=None):
        via = "java" if epoch is None or before else via or self.anyone()
        entry = {"t": "change", "s": stream, "op": "limit", "amount": [*limits, before], "exp": expected, "in": epoch, "via": via}
        body = {name: value for name, value in (("max_age_seconds", limits[0] or None), ("max_count", limits[1] or None), ("expected_epoch", epoch), ("expected_position", expected)) if value is not None}
        return await self.request(entry, ("change", stream, "limit", ",".join(map(str, entry["amount"])), expected, epoch), "PUT", path(stream, "/retention"), body, timeout=14)

    async def metadata(self, stream, wanted=None, via=None, recorded=True):
        via = via or self.random.choice(("java", self.grpc()))
        entry = {"t": "meta", "s": stream, "via": via.removeprefix(GRPC), "t0": now()} | ({} if via == "java" else {"api": "grpc"}) | (wanted or {})
        words = ("getmeta", stream)
        if wanted:
            age, count, before = wanted["amount"]
            data = json.dumps({"m": wanted["m"]} | {name: value for name, value in (("$maxAge", age), ("$maxCount", count), ("$tb", before)) if value}, separators=(",", ":"))
            words = ("setmeta", stream, wanted["exp"], str(uuid.UUID(int=wanted["m"])), data, f"{age},{count},{before}")
        with self.unknown_if_cancelled(entry) if recorded else contextlib.nullcontext():
            word, rest = await self.call(*words, grpc="api" in entry and entry["via"])
        entry |= {"r": "unknown", "wire": word} if word == "broken" else {"r": word}
        if word == "ok":
            revision, _, text = rest.partition(" ")
            entry |= {"rev": int(revision) if int(revision) < UNSET_REVISION else -1} | ({} if wanted else {"got": json.loads(text).get("m")})
            self.revision[stream] = max(self.revision[stream], entry["rev"] + 1)
        elif word == "conflict":
            entry |= {"rev": int(rest) - 1} if int(rest) < UNSET_REVISION else {"rev": -1, "limits_alone": True}
            self.revision[stream] = max(self.revision[stream], entry["rev"] + 1)
        else:
            entry["why"] = rest[:200]
        if recorded:
            self.cluster.record(**entry, t1=now())
        return entry

    async def set_metadata(self, stream):
        random, end = self.random, self.end[stream]
        wanted = {"m": next(self.numbers), "exp": random.choice((None, self.revision[stream])), "amount": [*self.some_limits(), random.choice((0, 0, max(0, end - random.randrange(9))))], "began": now()}
        for _ in range(random.choice((1, 3))):
            result = (await self.metadata(stream, wanted))["r"]
            if result in ("ok", "unknown"):
                self.sets.append((stream, wanted))
            if result not in ("unknown", "refused"):
                return

    async def heads(self, streams):
        via, began = self.anyone(), now()
        with_last = via != "java" and self.cluster.newest and len(set(streams)) == len(streams) and self.random.random() < 0.5
        if via == "java":
            word, rest = await self.call("heads", ",".join(streams))
            result, heads = {"r": word}, json.loads(rest) if word == "ok" else []
        else:
            status, reply = await self.cluster.named[via].http("POST", "/v1/heads", {"streams": streams} | ({"last": True} if with_last else {}))
            result, heads = outcome(status, reply), reply.get("heads", [])
        self.cluster.record(t="heads", via=via, t0=began, t1=now(), ordered=[head["stream"] for head in heads] == streams, **result)
        for head in heads:
            self.cluster.record(t="change", op="head", s=head["stream"], exp=None, via=via, t0=began, t1=now(), r=head.get("error", "ok"),
                                **({} if "error" in head else {"first": head["first_position"], "next": head["next_position"]}))
            if with_last and "error" not in head:
                last = [seen(head["last"])] if "last" in head else []
                self.cluster.finding(162, [event[0] for event in last] == list(range(head["first_position"], head["next_position"])[-1:]), f"a head has the wrong last event: {str(head)[:300]}")
                self.cluster.record(t="read", s=head["stream"], limit=1, back=True, via=via, t0=began, t1=now(), r="ok", ev=last, **{"from": None})

    async def listing(self, prefix):
        entry, after, limit = {"t": "list", "prefix": prefix, "t0": now(), "names": []}, None, self.random.choice((7, 100, 1000)) if prefix != "cold/1" else 400
        for _ in range(400):
            if (via := self.anyone()) == "java":
                word, rest = await self.call("list", prefix, after, limit)
                if word != "ok":
                    return
                after, *names = rest.split()
                after = None if after == "null" else after
            else:
                status, reply = await self.cluster.named[via].http("GET", "/v1/streams?" + urllib.parse.urlencode({"prefix": prefix, "limit": limit} | ({"after": after} if after else {})), timeout=10)
                if status != 200:
                    return self.cluster.finding(35, isinstance(status, str) or status in (503, 504), f"a listing got {status} {reply}")
                after, names = reply.get("after"), [each["stream"] for each in reply["streams"]]
            entry["names"] += names
            if not after:
                return self.cluster.record(**entry, t1=now())

    async def from_a_time(self, stream):
        random, via = self.random, self.anyone()
        millis = int(1000 * (time.time() - random.choice((-5, 0, 0, random.random(), 5 * random.random(), 100 * random.random()))))
        if via == "java":
            began = now()
            word, rest = await self.call("at", stream, millis)
            return self.cluster.record(t="at", s=stream, time=millis, via=via, t0=began, t1=now(), r=word, **({"start": int(rest)} if word == "ok" else {"why": rest[:200]}))
        if random.random() < 0.1 and stream != "hot/0":
            entry = {"t": "tail", "s": stream, "from": None, "time": millis, "via": via, "t0": now(), "opened": None, "got": [], "r": "closed"}
            await asyncio.wait([task := asyncio.ensure_future(self.sse_tail(entry, False))], timeout=2)
            task.cancel()
            return self.cluster.record(**entry, t1=now())
        entry = {"t": "read", "s": stream, "from": None, "time": millis, "limit": 4, "back": random.random() < 0.5, "via": via}
        await self.request(entry, (), "GET", path(stream, f"/events?limit=4&from_time={iso(millis)}&direction={'backward' if entry['back'] else 'forward'}"))

    async def change_defaults(self):
        node, prefix, dice = self.any_node(), self.random.choice(PREFIXES), self.random.random()
        entry, url = {"t": "defaults", "via": node.name, "t0": now(), "version": None}, "/v1/retention-defaults"
        with self.unknown_if_cancelled(entry):
            if dice < 0.4:
                status, reply = await node.http("GET", url, timeout=12)
                entry["all"] = {each["prefix"]: [each.get("max_age_seconds", 0), each.get("max_count", 0)] for each in reply.get("defaults", [])}
            elif dice < 0.55:
                entry |= {"prefix": prefix, "amount": None, "exp": self.version}
                status, reply = await node.http("DELETE", f"{url}?" + urllib.parse.urlencode({"prefix": prefix, "expected_version": self.version}), timeout=12)
            else:
                entry |= {"prefix": prefix, "amount": (limits := [NEVER + next(self.numbers), 3]), "exp": self.version}
                status, reply = await node.http("PUT", url, {"prefix": prefix, "max_age_seconds": limits[0], "max_count": 3, "expected_version": self.version}, timeout=12)
        self.version = max(self.version, reply.get("version", 0))
        self.cluster.record(**entry | {"version": reply.get("version")}, **outcome(status, reply), t1=now())

    async def create_under_a_default(self):
        """By each kind of request that creates a stream, alone or racing."""
        random, stream = self.random, f"{self.random.choice(PREFIXES)}new{next(self.numbers)}"
        ways = (lambda: self.append(stream), lambda: self.append(stream, 0), lambda: self.tail(stream, 0, 1), lambda: self.change(stream, "truncate", 0),
                lambda: self.change(stream, "delete", None, 0), lambda: self.send(self.new(stream), self.grpc()), lambda: self.change(stream, "delete", via="java"))
        await asyncio.gather(*(way() for way in random.sample(ways, random.choice((1, 1, 2, 3)))))
        await self.append(stream)
        self.streams["xdfl"] = [stream, *self.streams["xdfl"][:30]]
        await self.change(stream, "get")

    async def send_special(self, append):
        return await self.send(append, self.grpc() if append["exp"] == "no_stream" or self.random.random() < 0.5 else "java")

    async def append_special(self, stream, expected):
        append = self.new(stream, expected)
        for _ in range(self.random.choice((1, 3))):
            result = (await self.send_special(append))["r"]
            if result in ("ok", "unknown"):
                self.special.append(append)
            if result not in ("unknown", "refused"):
                return

    def some_read(self, stream, via=None):
        start = max(0, self.end[stream] - self.random.randrange(30))
        return self.read(stream, self.random.choice((None, start)), 40, True, via) if self.random.random() < 0.4 else self.read(stream, self.random.choice((0, start)), self.random.choice((2, 40)), via=via)

    def wider_request(self):
        random, dice = self.random, self.random.random()
        if dice < 0.30:
            stream, dice = self.pick(("xlim", "xlim", "xfix")), random.random()
            end = self.end[stream]
            if dice < 0.40:
                return [self.append(stream, random.choice((None, None, end)))]
            if dice < 0.72:
                return [self.some_read(stream, self.grpc() if random.random() < 0.2 else None)]
            if dice < 0.87 or stream.startswith("xfix"):
                return [self.change(stream, "get")]
            if dice < 0.92:
                return [self.metadata(stream)]
            if dice < 0.935 and self.sets and now() - (old := random.choice(self.sets))[1]["began"] < 100:
                return [self.metadata(*old)]
            if stream not in self.created and not self.creating:
                return []
            ways = (lambda: self.limit(stream, self.some_limits(), self.epoch[stream]), lambda: self.set_metadata(stream),
                    lambda: self.limit(stream, self.some_limits(), random.choice((None, self.epoch[stream])), random.choice((None, end)), random.choice((0, max(0, end - 5)))),
                    lambda: self.change(stream, "for_good", None, end) if random.random() < 0.05 and self.creating else self.change(stream, "truncate", max(0, end - random.randrange(20))))
            return [random.choice(ways)() for _ in range(random.choice((1, 1, 2, 3)))]
        if dice < 0.50:
            stream, dice = self.pick(("xlife",)), random.random()
            end = self.end[stream]
            if dice < 0.45:
                return [self.append_special(stream, random.choice(("stream_exists", "stream_exists", "no_stream"))) for _ in range(random.choice((1, 2)))]
            if dice < 0.50:
                return [self.append(stream, random.choice((None, end)))]
            if dice < 0.62 and self.special:
                return [self.send_special(old)] if now() - (old := self.special[-1 - int(len(self.special) * random.random() ** 2)])["began"] < 100 else []
            if dice < 0.85:
                return [self.some_read(stream, self.grpc() if random.random() < 0.6 else None)]
            if dice < 0.92 or (stream not in self.created and not self.creating):
                return [self.change(stream, "get")]
            op = "for_good" if random.random() < 0.04 and self.creating else "delete"
            return [*(self.change(stream, op, None, *random.choice(((None, self.grpc()), (end or None, self.grpc()), ("stream_exists", "java"), ("stream_exists", "java"), (end or None, "java")))) for _ in range(random.choice((1, 2, 3)))),
                    self.append_special(stream, "stream_exists")]
        if dice < 0.72:
            stream = random.choice(self.streams["cold"]) if dice < 0.64 else self.pick(("xplain",))
            return [self.append(stream, random.choice((None, self.end[stream]))) if random.random() < 0.7 else self.some_read(stream)]
        if dice < 0.92:
            return [self.from_a_time("hot/0" if random.random() < 0.1 else self.pick(("steady", "wave0", "xplain", "xlim", "xfix", "del")))]
        if dice < 0.95:
            return [self.heads([self.pick((*FOLLOWED[:-1], "hot", "cold", "xdfl")) for _ in range(random.choice((1, 10, 30)))] + ["absent/1"] * (random.random() < 0.1))]
        if dice < 0.955:
            return [self.listing(random.choice(("xlife/", "xlim/", "del/", "wave0/", "xdfl/a/b", "xl", "cold/1")))] if self.creating else []
        if dice < 0.97:
            return [self.change_defaults() for _ in range(random.choice((1, 2)))]
        if dice < 0.98:
            return [self.create_under_a_default()] if self.creating else []
        if self.busy["wider tail"] < 30:
            stream = self.pick(("xlim", "xfix", "xlife", "xplain"))
            via = self.grpc() if random.random() < 0.3 else None
            start = random.choice((max(0, self.end[stream] - random.randrange(100)), self.end[stream] + random.randrange(6), *([] if via else [None])))
            self.spawn(self.tail(stream, start, random.uniform(2, 30), via), "wider tail")
        return []

    async def gateway(self, slow):
        """One set of tails after another, each resumed from the last ids."""
        last = {}
        while self.tailing:
            await self.one_set(last, slow)
            await asyncio.sleep(0.3)

    async def one_set(self, last, slow):
        c, random, node = self.cluster, self.random, self.any_node()
        queues, members, named, writer = collections.defaultdict(collections.deque), {}, asyncio.get_running_loop().create_future(), None

        repeated = set()  # added again while present. If one of these fails, that may have started a tail of which nothing is known here

        def add(stream, resume=True):
            start = last[stream] + 1 if resume and stream in last else random.choice((None, max(0, self.end[stream] - random.randrange(300))))
            last.pop(stream, None) if not resume else None
            queues[stream].append(members.setdefault(stream, {"t": "tail", "s": stream, "set": True, "slow": slow, "from": start, "via": node.name, "t0": now(), "opened": None, "got": [], "r": "closed"} | ({"told": []} if c.newest else {})))
            return {"stream": stream} | ({"after": str(start - 1)} if stream in last else {"from": "end" if start is None else start})

        async def listen():
            nonlocal writer
            reader, writer = await node.connect()
            writer.write(node.request("POST", "/v1/tails" + "?truncations=true" * c.newest, {"add": [add(stream) for stream in list(last)[:25]]}))
            status, headers = await read_head(reader)
            text = b""
            async for part in read_body(reader, headers):
                *messages, text = (text + part).split(b"\n\n")
                for fields in (dict(line.split(": ", 1) for line in message.decode().split("\n") if ": " in line) for message in messages if status == 200):
                    if "data" not in fields:
                        continue
                    kind, data = fields.get("event"), json.loads(fields["data"])
                    if kind == "tails":
                        named.set_result(data["id"])
                        continue
                    if kind == "error":
                        return
                    stream = data["stream"]
                    entry = queues[stream][0] if queues[stream] else None
                    if not entry or (kind in (None, "open") and (kind is None) != (entry["opened"] is not None)):
                        return c.finding(104, False, f"a set of tails sent '{kind or 'an event'}' for {stream} out of turn: {fields['data'][:100]}")
                    if kind == "open":
                        entry["opened"], entry["start"] = now(), int(position_of(fields["id"])) + 1
                        last[stream] = entry["start"] - 1
                    elif kind == "truncated":
                        entry["told"].append([now(), data["first_kept"]])
                    elif kind is None:
                        entry["got"].append([now(), [event := seen(data)]])
                        event[1], last[stream] = event[1] if position_of(fields["id"]) == str(event[0]) else -1, event[0]
                    else:
                        c.finding(105, kind == "failed" or members.get(stream) is not entry, f"{stream} was dropped from a set, and nobody had asked for that")
                        c.record(**queues[stream].popleft() | ({"r": data["error"], "why": data["message"][:200]} if kind == "failed" else {}), t1=now())
                        if members.get(stream) is entry:
                            del members[stream]
                        if data.get("error") != "refused":
                            last.pop(stream, None)
                        if kind == "failed" and stream in repeated:
                            return
                if slow and random.random() < 0.002:
                    await asyncio.sleep(random.uniform(2, 15))

        async def change():
            name = await named
            while True:
                drop = random.sample(list(members), min(len(members), random.choice((0, 1, 2)) + max(0, len(members) - 25)))
                for stream in drop:
                    del members[stream]
                fresh = {"hot/0" if random.random() < 0.03 else self.pick(FOLLOWED) for _ in range(3)} | set(drop[:1]) | set(list(last)[:25])
                present = [stream for stream in members if stream.startswith("steady")][:1]
                repeated.update(present)
                adding = [add(stream, stream not in drop and not queues[stream]) for stream in fresh if stream not in members and stream not in drop[1:]]
                asked = self.any_node() if c.newest and random.random() < 0.5 else node
                status, reply = await asked.http("PATCH", f"/v1/tails/{name}", {"add": adding + [{"stream": stream, "from": 0} for stream in present], "drop": [*drop, "absent/2"]})
                if status == 404 and asked is not node:
                    c.finding(105, (await node.http("PATCH", f"/v1/tails/{name}", {}))[0] != 200, f"{asked} said that a set which {node} serves does not exist")
                if status != 200:
                    return c.finding(105, isinstance(status, str) or status in (404, 503) or (status == 504 and asked is not node), f"a PATCH of a set got {status} {reply}")
                await asyncio.sleep(random.uniform(0.1, 2))

        tasks, deadline = [asyncio.ensure_future(listen()), asyncio.ensure_future(change())], now() + random.uniform(10, 60)
        while self.tailing and now() < deadline and not any(task.done() for task in tasks):
            await asyncio.wait(tasks, timeout=0.5, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            if task.done() and not isinstance(task.exception(), (OSError, EOFError)):
                task.result()
            task.cancel()
        if writer:
            writer.close()
        for entry in (entry for queue in queues.values() for entry in queue):
            c.record(**entry, t1=now())

    async def run(self):
        random = self.random
        self.spawn(super().run())
        for index, stream in enumerate(self.streams["xfix"]):
            await self.limit(stream, [(2, 0), (0, 1), (5, 0), (0, 10), (20, 40)][index % 5])
        for stream, limits in (("big/1", (0, 300)), ("big/2", (100, 0)), ("xbig/0", (0, 60)), ("xbig/1", (30, 200))):
            await self.limit(stream, limits)
        for index in range(3):
            self.spawn(self.gateway(slow=index == 0))
        phase_ends, scale = 0, 1
        while self.sending:
            await asyncio.sleep(0.01)
            if not self.rate:
                continue
            if now() > phase_ends:
                phase_ends, scale = now() + random.uniform(1, 8), random.choice((0.1, 0.5, 1, 1, 2))
            if random.random() < self.rate * BIG_SHARE * scale / 100 and self.busy["big"] < 30:
                self.spawn(self.big_request(), "big")
            for _ in range(int(self.rate * WIDER_SHARE * scale / 100 + random.random()) if self.busy["wider"] < 800 else 0):
                for work in self.wider_request():
                    self.spawn(work, "wider")
