"""Clients for streams that may come to have two histories, which the checks of the record cannot judge."""
import asyncio, collections, contextlib, json, uuid
from asyncio import gather, sleep
from cluster import SetUpFailed, now, read_body, read_head
from load import path

Acknowledged = collections.namedtuple("Acknowledged", "stream position data forked")
Message = collections.namedtuple("Message", "kind id data")


class Ledger:
    """`forked` is set once the streams may have gone on without acknowledged events."""

    def __init__(self, o, streams):
        self.o, self.streams, self.forked, self.acknowledged, self.shown, self.checkpoints = o, streams, False, [], set(), {}

    async def write(self, stream, seconds=0):
        random, forked = self.o.load.random, self.forked
        texts = [f"{'new' if forked else 'old'} {uuid.uuid4()}" + "é\n" * random.choice((0, 0, 10, 9000)) for _ in range(random.choice((1, 1, 3)))]
        status, reply = await self.o.c.ask("POST", path(stream, "/events"), {"events": [{"id": str(uuid.uuid4()), "data": text} for text in texts]}, seconds)
        if status == 200:
            self.acknowledged += [Acknowledged(stream, reply["first_position"] + k, text, forked) for k, text in enumerate(texts)]
        return status == 200

    async def read(self, stream):
        """Through any node, also one that should be absent."""
        forked = self.forked
        status, reply = await self.o.load.random.choice(self.o.c.nodes).http("GET", path(stream, "/events?direction=backward&limit=8"), timeout=1)
        if forked and status == 200:
            self.shown |= {(stream, event["position"], event["data"]) for event in reply["events"]}

    async def use(self, streams, until):
        async def repeat(step):
            while not until():
                await step(self.o.load.random.choice(streams))
                await sleep(0.02)
        await gather(*map(repeat, [self.write] * 6 + [self.read] * 3))

    async def history(self, stream):
        events = await read_all(self.o.c, stream)
        return None if events is None else {event["position"]: event["data"] for event in events}

    async def histories(self):
        return dict(zip(self.streams, await gather(*map(self.history, self.streams))))

    async def note_checkpoints(self):
        """Keeps the checked id of every event."""
        async def follow(stream):
            count = len(await self.history(stream))
            _, events = await tail(self.o.load.random.choice(self.o.c.present()), "GET", path(stream, "/events?from=0&ids=checked"), count)
            if len(events) != count:
                raise SetUpFailed(f"a tail of {stream} gave {len(events)} of {count} events")
            self.checkpoints[stream] = events
        await gather(*map(follow, self.streams))

    async def check_checkpoints(self, when, streams=None, nodes=None, also=()):
        """Nobody may write meanwhile. Each stream has a tail at its end on the node that is asked, which the others could share."""
        async def check(stream):
            node, history, given = self.o.load.random.choice(nodes or self.o.c.present()), await self.history(stream) or {}, self.checkpoints[stream]
            standing = asyncio.ensure_future(tail(node, "GET", path(stream, f"/events?from={max(0, len(history) - 3)}"), 10**6, 60))
            shared = sum(history.get(position) == data for position, data, _ in given)
            for position, data, checked in (given[at] for at in {0, shared - 1, shared, len(history) - 1, len(history), len(given) - 1} if 0 <= at < len(given)):
                if position < min(history, default=0):
                    continue
                wanted = [(p, history[p]) for p in history if p > position][:3] if history.get(position) == data else "lost"
                for how, request in (("a tail", ("GET", path(stream, "/events"), len(wanted), 5, None, {"Last-Event-ID": checked})),
                                     ("a set", ("POST", "/v1/tails?ids=checked", len(wanted), 5, {"add": [{"stream": stream, "after": checked}]}))):
                    error, events = await tail(node, *request)
                    got = error or [event[:2] for event in events[:3]]
                    self.o.finding((83, 152, 213, *also), got == wanted, f"{when}, {how} resumed after position {position} of {stream}, which ends at {len(history)} and has {shared} of its old events."
                                                             f" It got {str(got)[:90]}, and not {str(wanted)[:90]}")
            standing.cancel()
        await gather(*map(check, streams or self.streams))


async def read_all(c, stream):
    """None if it cannot be read."""
    events = []
    while True:
        status, reply = await c.ask("GET", path(stream, f"/events?from={events[-1]['position'] + 1 if events else 0}"), seconds=30)
        if status != 200 or not reply["events"]:
            return events if status == 200 else None
        events += reply["events"]


class Heard:
    """What has come so far in an answer of server-sent events."""

    def __init__(self):
        self.status, self.error, self.messages = None, None, []

    @property
    def events(self):
        return [message.data for message in self.messages if message.kind is None]

    async def listen(self, reader):
        self.status, headers = await read_head(reader)
        text = b""
        with contextlib.suppress(OSError, EOFError):
            async for part in read_body(reader, headers):
                if self.status != 200:
                    self.error = json.loads(part)["error"]
                    return
                *whole, text = (text + part).split(b"\n\n")
                for fields in (dict(line.split(": ", 1) for line in message.decode().split("\n") if ": " in line) for message in whole):
                    if "data" in fields:
                        self.messages.append(message := Message(fields.get("event"), fields.get("id"), json.loads(fields["data"])))
                        if message.kind in ("error", "failed"):
                            self.error = message.data["error"]
                            return
        self.error = "broken"

    async def until(self, condition, seconds=10):
        """It waits no longer once the answer has ended."""
        deadline = now() + seconds
        while not condition() and not self.error and now() < deadline:
            await sleep(0.01)
        return condition()


@contextlib.asynccontextmanager
async def tail_messages(node, method, url, body=None, headers=None):
    heard, (reader, writer) = Heard(), await node.connect()
    writer.write(node.request(method, url, body, {"Accept": "text/event-stream"} | (headers or {})))
    listening = asyncio.ensure_future(heard.listen(reader))
    try:
        yield heard
    finally:
        writer.close()
        if not listening.cancel():
            listening.result()


async def tail(node, method, url, count, seconds=10, body=None, headers=None):
    """Returns the error that ended it, if any, and the position, data and id of its events. It stops at `count` events, or with none to wait for after a second."""
    async with tail_messages(node, method, url, body, headers) as heard:
        await heard.until(lambda: 0 < count <= len(heard.events), seconds if count else 1)
    return heard.error, [(data["position"], data["data"], event_id) for kind, event_id, data in heard.messages if kind is None]
