"""The clients. They record what they sent and what they got, and judge nothing but the bytes of an event."""
import asyncio, collections, contextlib, contextvars, datetime, itertools, json, subprocess, urllib.parse, uuid
from cluster import HERE, find_java, launcher, now, read_body, read_head, sh
from scopes import cancel

ERRORS = {(400, "malformed"): "invalid", (404, "no_such_stream"): "no_such_stream", (409, "wrong_position"): "conflict", (409, "wrong_epoch"): "wrong_epoch", (409, "wrong_version"): "wrong_version", (410, "lost"): "lost",
          (410, "deleted"): "deleted", (503, "refused"): "refused", (504, "unknown"): "unknown"}
STATUSES = {error: status for status, error in ERRORS}
BATCHED_BYTES, MOST_IN_A_BATCH = 8000, 30
IN_DOUBT_SECONDS = 15  # for which a client or a node may go on with a call that nobody waits for
GRPC = "grpc:"  # before a node's name, where a way to ask is wanted


def event(key):
    """Event k of append n has the key 64 n + k, which fixes all its bytes."""
    n = key // 64
    pad = chr(97 + key % 26) * (60000 if n % 2003 == 0 else 3000 if n % 53 == 0 else n % 100)
    return {"id": str(uuid.UUID(int=(key * 0x9E3779B97F4A7C15 % 2**64) << 64 | key)), "type": f"t{n % 7}", "metadata": key, "data": f"{key}{pad}"}


def position_of(event_id):
    """After a recovery, the id of a server-sent event is followed by that recovery's epoch."""
    position, _, epoch = event_id.partition("@")
    return position if epoch.isdigit() else event_id


def seen(stored):
    """Its position, key and time. The key is negated if the event is erased, -2 for an erasure, and -1 for bytes that nobody sent."""
    key, erased = int(stored["id"][-12:], 16), stored.get("erased")
    blank = {"metadata": None, "data": None, "metadata_base64": None, "data_base64": ""} if erased else {}
    same = all(stored.get(field) == value for field, value in (event(key) | blank).items())
    return [stored["position"], (-key if erased else key) if same else -2 if stored.get("erasure") else -1, round(datetime.datetime.fromisoformat(stored["time"].replace("Z", "+00:00")).timestamp() * 1000)]


def iso(millis):
    return datetime.datetime.fromtimestamp(millis // 1000, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S") + f".{millis % 1000:03}Z"


def path(stream, rest=""):
    return f"/v1/streams/{urllib.parse.quote(stream, safe='')}{rest}"


def outcome(status, reply):
    if status == 200:
        return {"r": "ok"}
    if isinstance(status, str):
        return {"r": "refused" if status == "unsent" else "unknown", "wire": status}
    return {"r": ERRORS.get((status, reply.get("error")), "other"), "why": f"{status} {reply.get('message', '')[:160]}"}


class Load:
    GROUPS = {"steady": 60, "quiet": 40, "wave0": 30, "wave1": 30, "del": 16, "keep": 16, "hot": 1}
    MOVING = dict.fromkeys(("wave0", "wave1", "del", "hot"), 1)  # with the most seconds between two waves. The others stay at factor 3

    def __init__(self, cluster, random, rate, hot_rate):
        self.cluster, self.random, self.rate, self.hot_rate = cluster, random, rate, hot_rate
        self.streams = {group: [f"{group}/{i}" for i in range(count)] for group, count in self.GROUPS.items()}
        self.end, self.created, self.gone = collections.defaultdict(int), {}, set()
        self.numbers, self.calls, self.listeners, self.tasks = itertools.count(1), itertools.count(1), {}, set()
        self.recent, self.conditional = collections.deque(maxlen=20000), []
        self.sending = self.tailing = self.creating = True
        self.busy, self.batches, self.drivers = collections.Counter(), {}, []
        self.context = contextvars.copy_context()  # so that its tasks do not end with an episode that began them

    def spawn(self, work, kind="other"):
        def ended(task):
            self.tasks.discard(task)
            self.busy[kind] -= 1
            if not task.cancelled() and task.exception():
                self.cluster.record(t="harness", t0=now(), text=f"{kind}: {task.exception()!r}")
        task = self.context.copy().run(asyncio.ensure_future, work)
        self.tasks.add(task)
        self.busy[kind] += 1
        task.add_done_callback(ended)
        return task

    async def connect(self):
        c = self.cluster
        jars = (await sh(launcher(), "classpath")).strip()
        self.java = await asyncio.create_subprocess_exec(*c.java_host.enter, find_java(), "-Xmx800m", *c.java_options.split(), "-cp", jars, f"{HERE}/Driver.java",
                                                         c.addresses(c.nodes), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                                         stderr=open(f"{c.dir}/java.log", "w"), limit=1 << 26)
        self.spawn(self.listen(self.java))
        self.spawn(self.watch_own_delays())
        await self.call("forward", "none", 0, 1)

    async def connect_kurrent(self):
        self.kurrent = await asyncio.create_subprocess_exec("node", f"{HERE}/kurrent.js", stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                                            stderr=open(f"{self.cluster.dir}/kurrent.log", "w"), limit=1 << 26)
        self.spawn(self.listen(self.kurrent))

    def tell_kurrent(self, number, via, words):
        """The process id makes the driver use a new client for a node that has restarted."""
        node = self.cluster.named[via]
        self.kurrent.stdin.write((json.dumps([number, f"{node.ip}:{self.cluster.port + 1}", node.child.pid, *words]) + "\n").encode())

    async def disconnect(self):
        await cancel(self.tasks)
        while self.drivers:
            driver = self.drivers.pop()
            with contextlib.suppress(ProcessLookupError):
                driver.kill()
            await driver.communicate()

    async def listen(self, driver):
        self.drivers.append(driver)
        while line := await driver.stdout.readline():
            number, word, rest = line.decode().rstrip("\n").split(" ", 2)
            if listener := self.listeners.get(int(number)):
                listener(word, rest)
        raise RuntimeError("a driver ended")

    async def watch_own_delays(self):
        while True:
            began = now()
            await asyncio.sleep(0.02)
            if now() - began > 0.1:
                self.cluster.record(t="stall", t0=began, t1=now())

    async def call(self, *words, grpc=None):
        """Through the Java client, or through the stock KurrentDB client and the node that is named."""
        number, answer = next(self.calls), asyncio.get_running_loop().create_future()
        self.listeners[number] = lambda *reply: answer.done() or answer.set_result(reply)
        if grpc:
            self.tell_kurrent(number, grpc, words)
        else:
            self.java.stdin.write(f"{number} {' '.join(map(str, words))}\n".encode())
        try:
            return await asyncio.wait_for(answer, 60)
        except asyncio.TimeoutError:
            return "other", "a call with a deadline of 10 s had no answer after 60 s"
        finally:
            del self.listeners[number]

    def anyone(self):
        """The Java client, or the name of a node to ask over HTTP. Frozen and cut-off nodes are asked too."""
        nodes = [node.name for node in self.cluster.nodes if node.running and (not node.absence or self.random.random() < 0.2)]
        return self.random.choice(nodes) if nodes and self.random.random() < 0.5 else "java"

    @contextlib.contextmanager
    def unknown_if_cancelled(self, entry):
        """A call that nobody waits for may still take effect, so the record must have it."""
        try:
            yield
        except asyncio.CancelledError:
            self.cluster.record(**entry | {"r": "unknown", "abandoned": True, "t1": now() + IN_DOUBT_SECONDS})
            raise

    async def request(self, entry, words, method, url, body=None, timeout=6):
        """Makes one call and records it."""
        entry["t0"] = now()
        if entry["via"].startswith(GRPC):
            entry |= {"via": entry["via"].removeprefix(GRPC), "api": "grpc"}
        with self.unknown_if_cancelled(entry):
            await self.send_request(entry, words, method, url, body, timeout)
        entry["t1"] = now()
        self.cluster.record(**entry)
        stream = entry["s"]
        self.end[stream] = max(self.end[stream], entry.get("next", 0))
        if entry["r"] == "deleted":
            self.gone.add(stream)
        return entry

    async def send_request(self, entry, words, method, url, body, timeout):
        """Adds the answer to the entry."""
        if entry["via"] == "java" or "api" in entry:
            word, rest = await self.call(*words, grpc="api" in entry and entry["via"])
            entry |= {"r": "unknown", "wire": word} if word == "broken" else {"r": word}
            if word == "conflict":
                entry["next"] = int(rest)
            elif word not in ("ok", "wrong_epoch"):
                entry["why"] = rest[:200]
            elif entry["t"] == "read":
                entry["ev"] = json.loads(rest)
            elif rest != "done":
                entry |= zip(("first", "next", "epoch", "age", "count"), map(int, rest.split()))
        else:
            node = self.cluster.named[entry["via"]]
            if entry["t"] == "append" and self.cluster.newest and len(json.dumps(body)) < BATCHED_BYTES and self.random.random() < 0.4:
                entry["batch"] = True
                status, reply = await self.in_a_batch(node, body | {"stream": entry["s"]})
            else:
                status, reply = await node.http(method, url, body, timeout, on_resend=lambda: entry.setdefault("resent", []).append(now()))
            entry |= outcome(status, reply) | {name: reply[f"{name}_position"] for name in ("first", "next") if f"{name}_position" in reply}
            if "epoch" in reply:
                entry |= {"epoch": reply["epoch"], "age": reply.get("max_age_seconds", 0), "count": reply.get("max_count", 0)}
            if status == 200 and entry["t"] == "read":
                entry |= {"ev": [seen(stored) for stored in reply["events"]], "more": reply.get("more", False)}
            if status == 504 and entry["t"] == "append" and reply.get("ids") != [sent["id"] for sent in body["events"]]:
                entry["no_ids"] = True

    async def in_a_batch(self, node, append):
        """Sends it with those that come for that node within 50 ms, and gives what it would have been answered alone."""
        batch, answer = self.batches.get(node), asyncio.get_running_loop().create_future()
        if batch is None or len(batch) == MOST_IN_A_BATCH:
            self.spawn(self.send_batch(node, batch := []))
            self.batches[node] = batch
        batch.append((append, answer))
        return await answer

    async def send_batch(self, node, batch):
        await asyncio.sleep(0.05)
        if self.batches.get(node) is batch:
            del self.batches[node]
        status, text = await node.http("POST", "/v1/batch", {"appends": [append for append, _ in batch]}, as_text=True)
        lines = [json.loads(line) for line in text.splitlines()] if isinstance(status, int) else []
        if status == 200:
            self.cluster.finding((164, 220), sorted(line["index"] for line in lines) == list(range(len(batch))), f"a batch of {len(batch)} appends got {text[:300]}")
        for index, (_, answer) in enumerate(batch):
            line = next((line for line in lines if line.get("index", index) == index), {})
            if not answer.done():
                answer.set_result((STATUSES.get(line["error"], 500) if status == 200 and "error" in line else status, line) if line else ("broken" if status == 200 else status, {}))

    def new(self, stream, expected=None, count=None):
        count = count or self.random.choice((1, 1, 1, 1, 2, 3, 5, self.random.choice((2, 12, 40))))
        return {"s": stream, "a": next(self.numbers), "n": count, "exp": expected, "began": now()}

    async def send(self, append, via=None, borrowed=()):
        """One attempt. With borrowed keys it is an append that shares ids with another."""
        stream, keys = append["s"], [append["a"] * 64 + k for k in range(append["n"])]
        keys = [*borrowed, *keys] if append["a"] % 2 else [*keys, *borrowed]
        via = via or self.anyone()
        body = via != "java" and {"events": [event(key) for key in keys]} | ({} if append["exp"] is None else {"expected_position": append["exp"]})
        entry = {"t": "append", "s": stream, "a": append["a"], "n": append["n"], "exp": append["exp"], "via": via} | ({"mixed": True} if borrowed else {})
        entry = await self.request(entry, ("append", stream, append["exp"], ",".join(map(str, keys))), "POST", path(stream, "/events"), body)
        if entry["r"] == "ok":
            self.created.setdefault(stream, now())
        return entry

    async def insist(self, append, seconds=25, via=None):
        """Sends it again, with the same ids, until the answer is final."""
        deadline, pause = now() + seconds, 0.02
        while (entry := await self.send(append, via))["r"] in ("refused", "unknown") and now() < deadline:
            await asyncio.sleep(pause := min(1, pause * 2))
        return entry

    async def append(self, stream, expected=None):
        append = self.new(stream, expected)
        entry = await self.insist(append, self.random.choice((0, 25, 25)))
        if entry["r"] in ("ok", "unknown"):
            self.recent.append(append | {"ok": entry["r"] == "ok"})
            if entry["r"] == "ok" and expected is not None and self.random.random() < 0.05:
                self.conditional.append(append)

    async def read(self, stream, start, limit, backward=False, via=None):
        direction = "backward" if backward else "forward"
        entry = {"t": "read", "s": stream, "from": start, "limit": limit, "back": backward, "via": via or self.anyone()}
        query = f"/events?limit={limit}&direction={direction}" + ("" if start is None else f"&from={start}")
        return await self.request(entry, (direction, stream, start, limit), "GET", path(stream, query))

    async def change(self, stream, op, amount=None, expected=None, via=None):
        via = via or self.anyone()
        if op == "count" and via == "java":
            via = self.random.choice(self.cluster.nodes).name
        condition = {} if expected is None else {"expected_position": expected}
        query = urllib.parse.urlencode(condition | ({"for_good": "true"} if op == "for_good" else {}))
        method, rest, body = {"truncate": ("POST", "/truncate", {"before": amount} | condition), "get": ("GET", "/retention", None),
                              "count": ("PUT", "/retention", ({"max_count": amount} if amount else {}) | condition)}.get(op, ("DELETE", query and f"?{query}", None))
        entry = {"t": "change", "s": stream, "op": op, "amount": amount, "exp": expected, "via": via} | ({"op": "limit", "amount": [0, amount or 0, 0], "in": None} if op == "count" else {})
        if via.startswith(GRPC):
            return await self.request(entry, ("tombstone" if op == "for_good" else "delete", stream, expected), None, None)
        return await self.request(entry, ("change", stream, op, amount, expected), method, path(stream, rest), body, timeout=14)

    async def describe(self, stream, seconds=0):
        deadline = now() + seconds
        while True:
            node, began = self.random.choice(self.cluster.present() or self.cluster.nodes), now()
            status, reply = await node.http("GET", path(stream))
            self.cluster.record(t="describe", s=stream, via=node.name, t0=began, t1=now(), **outcome(status, reply), **(reply if status == 200 else {}))
            if status in (200, 404, 410) or now() >= deadline:
                return reply if status == 200 else None
            await asyncio.sleep(0.1)

    async def tail(self, stream, start, seconds, via=None):
        """Follows a stream for a while, and resumes elsewhere whenever it is ended."""
        deadline, resumed = now() + seconds, False
        while self.tailing and now() < deadline:
            entry = {"t": "tail", "s": stream, "from": start, "via": via or self.anyone(), "t0": now(), "opened": None, "got": [], "r": "closed"}
            if entry["via"].startswith(GRPC):
                entry |= {"via": entry["via"].removeprefix(GRPC), "api": "grpc"}
            task = asyncio.ensure_future(self.driver_tail(entry) if entry["via"] == "java" or "api" in entry else self.sse_tail(entry, resumed))
            while self.tailing and now() < deadline and not task.done():
                await asyncio.wait([task], timeout=0.5)
            if task.done():
                task.result()
            task.cancel()
            self.cluster.record(**entry, t1=now())
            if entry["r"] == "deleted":
                return
            start, resumed = entry["got"][-1][1][-1][0] + 1 if entry["got"] else entry.get("start", start), resumed or bool(entry["got"])
            await asyncio.sleep(0.2)

    async def driver_tail(self, entry):
        number, ended = next(self.calls), asyncio.Event()

        def heard(word, rest):
            if word == "open":
                if entry["opened"] is None:
                    entry["opened"], entry["start"] = now(), int(rest)
            elif word == "skip":
                entry.setdefault("skips", []).append([now(), int(rest)])
            elif word == "caught":
                entry["caught"] = entry.get("caught", 0) + 1
            elif word == "events":
                entry["got"].append([now(), json.loads(rest)])
            else:
                entry["r"], entry["why"] = word, rest[:200]
                ended.set()
        self.listeners[number] = heard
        entry["deadline"] = self.random.choice((10, 30, 30, 30))
        if "api" in entry:
            entry["deadline"] = 60
            self.tell_kurrent(number, entry["via"], ["tail", entry["s"], entry["from"]])
        else:
            self.java.stdin.write(f"{number} tail {entry['s']} {entry['from']} {entry['deadline']}\n".encode())
        try:
            await ended.wait()
        finally:
            del self.listeners[number]
            if "api" in entry:
                self.tell_kurrent(number, entry["via"], ["close"])
            else:
                self.java.stdin.write(f"{number} close\n".encode())

    async def sse_tail(self, entry, resumed):
        node, start, writer = self.cluster.named[entry["via"]], entry["from"], None
        query, header = ("", f"Last-Event-ID: {start - 1}\r\n") if resumed and start else (f"?from={'end' if start is None else start}", "")
        if "time" in entry:
            query = f"?from_time={iso(entry['time'])}"
        try:
            reader, writer = await asyncio.open_connection(node.ip, self.cluster.port + 1)
            writer.write(f"GET {path(entry['s'], '/events')}{query} HTTP/1.1\r\nHost: {node.ip}\r\nAccept: text/event-stream\r\n{header}\r\n".encode())
            status, headers = await read_head(reader)
            if status != 200:
                entry |= outcome(status, json.loads(b"".join([part async for part in read_body(reader, headers)])))
                return
            entry["opened"] = entry["heard"] = now()
            text = b""
            async for part in read_body(reader, headers):
                if now() - entry["heard"] > 14:
                    entry.setdefault("idle", []).append([entry["heard"], now()])
                entry["heard"] = now()
                *messages, text = (text + part).split(b"\n\n")
                events = []
                for fields in (dict(line.split(": ", 1) for line in message.decode().split("\n") if ": " in line) for message in messages):
                    if fields.get("event") == "error":
                        entry["r"], entry["why"] = json.loads(fields["data"])["error"], fields["data"][:200]
                        if "retry" in fields:  # It was refused before it had opened.
                            entry["opened"] = None
                            del entry["heard"]
                    elif "data" in fields:
                        events.append(seen(json.loads(fields["data"])))
                        if position_of(fields["id"]) != str(events[-1][0]):
                            events[-1][1] = -1
                    elif start is None and "start" not in entry and not entry["got"] and not events:
                        entry["start"] = int(position_of(fields.get("id", "-1"))) + 1
                if events:
                    entry["got"].append([now(), events])
        except (OSError, EOFError):
            pass
        finally:
            if writer:
                writer.close()
        if entry["r"] == "closed":
            entry["r"] = "broken"

    def pick(self, groups=("steady", "steady", "wave0", "wave1", "del", "keep")):
        streams = self.streams[self.random.choice(groups)]
        index = int(len(streams) * self.random.random() ** 3)
        if streams[index] in self.gone and self.random.random() < 0.1:
            streams[index] = self.fresh(streams[index].split("/")[0])
        return streams[index]

    def fresh(self, group):
        return f"{group}/new{next(self.numbers)}"

    def one_request(self):
        random, stream = self.random, self.pick()
        dice, end = random.random(), self.end[stream]
        if dice < 0.28:
            return [self.append(stream)]
        if dice < 0.42:
            return [self.append(stream, end + random.choice((0, 0, 0, 0, 0, 1))) for _ in range(random.choice((1, 2, 3)))]
        if dice < 0.84:
            if random.random() < 0.05:
                end = self.end[stream := "hot/0"]
            start = random.choice((max(0, end - random.randrange(8)), max(0, end - random.randrange(8)), random.randint(0, end + 1)))
            if random.random() < 0.4:
                return [self.read(stream, random.choice((None, start)), random.choice((1, 5, 30)), True)]
            return [self.read(stream, start, random.choice((3, 30, 30, 100)))]
        if dice < 0.92 and self.recent:
            old = self.recent[-1 - int(len(self.recent) * random.random() ** 3)]
            if now() - old["began"] > 105:
                return []
            if old["ok"] and random.random() < 0.1:
                return [self.send(self.new(old["s"], count=1), borrowed=[old["a"] * 64 + random.randrange(old["n"])])]
            return [self.send(old)]
        if dice < 0.925 and self.conditional:
            return [self.send(random.choice(self.conditional))]
        if dice < 0.955:
            return [self.describe(stream)]
        if dice < 0.96 and self.creating:
            stream = self.fresh(random.choice(("wave0", "wave1")))
            streams = self.streams[stream.split("/")[0]]
            streams[random.randrange(15, len(streams))] = stream
            return [self.append(stream, 0), self.append(stream, 0), self.read(stream, 0, 5)]
        if dice < 0.99:
            stream = self.pick(("del", "keep"))
            end, dice = self.end[stream], random.random()
            race = [self.append(stream)] if random.random() < 0.5 else []
            if stream not in self.created or dice < 0.2:
                return [self.change(stream, "get"), *race]
            if dice < 0.6:
                return [self.change(stream, "truncate", max(0, end - random.randrange(20)), random.choice((None, end))), *race]
            if dice < 0.62 and self.creating:
                return [self.change(stream, "for_good", None, end), *race]
            if dice < 0.8 and stream[-1] in "13":
                return [self.change(stream, "count", random.choice((None, 5, 30))), *race]
            return [self.change(stream, "delete", None, None if stream[-1] == "2" else end), *race]
        if dice < 0.995 and self.busy["tail"] < 30:
            if random.random() < 0.05:
                end = self.end[stream := "hot/0"]
            self.spawn(self.tail(stream, random.choice((None, max(0, end - random.randrange(200)))), random.uniform(2, 10 if stream == "hot/0" else 40)), "tail")
        elif dice > 0.999:
            return [self.append(random.choice(self.streams["quiet"]))]
        return []

    def one_grpc_request(self):
        """To the same streams, but for those whose retention changes: gRPC does not say where a stream with no events ends."""
        random, stream = self.random, self.pick(("steady", "wave0", "wave1"))
        dice, end, via = random.random(), self.end[stream], GRPC + random.choice(self.cluster.present() or self.cluster.nodes).name
        if dice < 0.5:
            append = self.new(stream, random.choice((None, end)))
            return self.append_over_grpc(append, via)
        if dice < 0.6 and self.recent:
            old = self.recent[-1 - int(len(self.recent) * random.random() ** 3)]
            if now() - old["began"] < 105 and not old["s"].startswith(("del", "keep")):
                return self.send(old, via)
        if dice > 0.97 and self.busy["grpc tail"] < 10:
            self.spawn(self.tail(stream, max(0, end - random.randrange(50)), random.uniform(5, 40), via), "grpc tail")
        start = max(0, end - random.randrange(20))
        return self.read(stream, random.choice((None, start)), 10, True, via) if random.random() < 0.4 else self.read(stream, start, 30, via=via)

    async def append_over_grpc(self, append, via):
        if (result := (await self.send(append, via))["r"]) in ("ok", "unknown"):
            self.recent.append(append | {"ok": result == "ok"})

    async def run(self):
        self.cluster.record(t="load", t0=now())
        for index, stream in enumerate(self.streams["quiet"]):
            self.spawn(self.tail(stream, 0, 86400, "java" if index % 2 else None), "standing tail")
        while self.sending:
            await asyncio.sleep(0.01)
            for _ in range(int(self.rate / 100 + self.random.random()) if self.busy["request"] < 1500 else 0):
                for work in self.one_request():
                    self.spawn(work, "request")
            for _ in range(int(self.rate / 1000 + self.random.random()) if self.busy["grpc"] < 200 else 0):
                self.spawn(self.one_grpc_request(), "grpc")
            for _ in range(int(self.hot_rate / 100 + self.random.random()) if self.busy["hot"] < 1000 else 0):
                self.spawn(self.send(self.new("hot/0", count=1), "java"), "hot")

    async def read_back(self, stream):
        """The stream must take an append, and be read from end to end."""
        result, start, deadline = (await self.insist(self.new(stream), 30))["r"], 0, now() + 120
        while result == "ok" and now() < deadline:
            page = await self.read(stream, start, 5000, via="java")
            if page["r"] == "ok" and not page["ev"]:
                return self.cluster.finding(31, True)
            start = page["ev"][-1][0] + 1 if page["r"] == "ok" else start
        self.cluster.finding(31, result == "deleted", f"after the last fault, {stream} is frozen: an append got '{result}', and it was read up to {start}")
