"""One token floods a secured cluster, beside another that asks for little."""
from asyncio import gather, sleep
from cluster import now
from episodes import standalone
from load import path
from security import bearing

PROMISE = 157
REQUESTS_A_SECOND, FLOODERS, READERS, SECONDS = 50, 32, 48, 10
ANSWERED_WITHIN_SECONDS = 2.3
PAGE = {"events": [{"data": "x" * 1000}] * 1000}


async def append_quietly(o, node, token, until):
    while now() < until:
        began = now()
        status, reply = await node.http("POST", path("quiet/1", "/events"), {"events": [{"data": 1}]}, headers=token)
        o.finding((37, PROMISE), status == 200 and now() - began < ANSWERED_WITHIN_SECONDS, f"beside a flooding token, an append got {status} after {now() - began:.1f} s: {reply}")
        await sleep(0.02)


@standalone
async def flooding_token(o):
    async with o.aside(secure=True) as o:
        c, node = o.c, o.node()
        made = await c.new_token("loud", "--admin", "loud/", "--requests", REQUESTS_A_SECOND)
        loud, quiet = bearing(made["token"]), bearing((await c.new_token("quiet", "--append", "quiet/"))["token"])
        for _ in range(4):
            await node.http("POST", path("loud/history", "/events"), PAGE)
        await gather(o.post("quiet/1", "first"), sleep(2))
        began, answers = now(), {}

        async def flood(number):
            while now() < began + SECONDS:
                mark = f"{number}/{len(answers)}"
                answers[mark] = None
                answers[mark] = (await node.http("POST", path("loud/1", "/events"), {"events": [{"data": mark}]}, headers=loud))[0]
        await gather(append_quietly(o, node, quiet, began + SECONDS), *map(flood, range(FLOODERS)))
        most = REQUESTS_A_SECOND * (now() - began + 1) + 1
        admitted = {mark for mark, status in answers.items() if status != 429}
        o.finding(PROMISE, most / 2 < len(admitted) <= most < len(answers), f"of {len(answers)} requests, {len(admitted)} were admitted, where the limit allows {most:.0f}")
        stored = {event["data"] for event in (await node.http("GET", path("loud/1", "/events?limit=100000")))[1]["events"]}
        o.finding(PROMISE, stored <= admitted, f"appends that were answered 429 are stored: {stored - admitted}")
        o.finding(PROMISE, all(mark in stored for mark, status in answers.items() if status == 200), "an acknowledged append of a limited token is missing")

        await c.command("token", "limit", made["id"], "--requests", "unlimited")
        await sleep(2)
        until = now() + SECONDS

        async def read():
            while now() < until:
                status, text = await node.http("GET", path("loud/history", "/events"), headers=loud, as_text=True)
                o.finding(PROMISE, status == 503 or (status == 200 and text.count('"position"') == 1000), f"a reader with no limit got {status}: {text[:100]}")
        await gather(append_quietly(o, node, quiet, until), *(read() for _ in range(READERS)))
