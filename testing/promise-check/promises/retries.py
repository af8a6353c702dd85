"""Retries of appends whose events have gone. A leader knows only the fingerprints of ids, so it must still find them in its log."""
import itertools, uuid
from asyncio import ensure_future, gather, sleep
from cluster import now
from episodes import standalone
from load import path

RETRY_SECONDS = 118
WAYS = {"truncated": lambda end: ("POST", "/truncate", {"before": end}), "deleted": lambda end: ("DELETE", f"?expected_position={end}", None),
        "erased": lambda end: ("POST", "/erase", {"positions": list(range(end))}), "expired": lambda end: ("PUT", "/retention", {"max_age_seconds": 1}),
        "counted": lambda end: ("PUT", "/retention", {"max_count": 1}), "kept": lambda end: ("GET", "/retention", None)}


async def retry_what_has_gone(o):
    c, appends, ends = o.c, [], {}
    o.ids = {node: (await c.listed(node)).get("id") for node in c.nodes}
    streams = {f"gone/{group}/{way}": way for group, way in itertools.product(("single", "fixed", "moving"), WAYS)}
    await gather(*(o.post(stream, "base", id=str(uuid.uuid4())) for stream in streams))
    await o.wave("gone/fixed", 3)
    began = now()

    async def fill_and_empty(stream, way):
        ends[stream] = 1
        for count, size, conditional in ((1, 10, False), (3, 30_000, False), (1, 10, True), (40, 10, False), (2, 10, False)):
            body = {"events": [{"id": str(uuid.uuid4()), "data": "x" * size} for _ in range(count)]} | ({"expected_position": ends[stream]} if conditional else {})
            answer = await c.ask("POST", path(stream, "/events"), body)
            appends.append((stream, body, answer))
            ends[stream] += count
        method, rest, body = WAYS[way](ends[stream])
        o.finding(35, (answer := await c.ask(method, path(stream, rest), body))[0] == 200, f"{stream} could not be emptied: {answer}")
    await gather(*itertools.starmap(fill_and_empty, streams.items()))

    async def retry(when, stream, body, first):
        if now() - began < RETRY_SECONDS - 10:
            again = await c.ask("POST", path(stream, "/events"), body, seconds=10)
            o.finding((8, 50), again == first, f"{when}, {now() - began:.0f} s after an append to {stream} got {first}, its retry got {again}")

    async def restart(nodes, how):
        await gather(*(node.stop(how) for node in nodes))
        await o.settle()
    wiping = ensure_future(c.command("cluster", "wiped", "--now", "--wait", "30s"))
    for when, step in (("at once", lambda: sleep(0)), ("once it is sealed", lambda: sleep(15)), ("during a wipe", lambda: wiping), ("after a move", lambda: o.wave("gone/moving", 2, c.nodes[:2])),
                       ("after a failover", lambda: restart([o.node()], "KILL")), ("after another move", lambda: o.wave("gone/moving", 1, c.nodes[-1:])),
                       ("after a restart", lambda: restart(c.nodes, o.random.choice(("KILL", "TERM"))))):
        await step()
        c.say(f"retries {when}, at {now() - began:.0f} s", loud=True)
        await gather(*(retry(when, *append) for append in appends))


@standalone
async def retries_of_events_that_have_gone(first):
    async with first.aside() as o:
        await retry_what_has_gone(o)
