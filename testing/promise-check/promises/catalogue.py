"""What the registry keeps for many streams at once: the listing, and the limits of new streams."""
import itertools, urllib.parse
from asyncio import gather, sleep
from cluster import SetUpFailed, now
from episodes import EPISODES, episode
from load import outcome, path


async def in_a_storm(o, *steps, calm_seconds=3):
    """Repeats each step from before the storm until the cluster has settled."""
    going = True

    async def repeat(step):
        while going:
            await step()
    work = gather(*map(repeat, steps))
    await sleep(calm_seconds)
    try:
        await EPISODES["storm"](o)
        await o.settle()
    finally:
        going = False
        await work


async def listing(o, prefix):
    """Each page comes from any node. None if one could not be had."""
    names, query = [], {"prefix": prefix}
    while True:
        status, page = await o.c.ask("GET", f"/v1/streams?{urllib.parse.urlencode(query | {'limit': o.load.random.choice((7, 100, 1000))})}", seconds=5)
        if status != 200:
            return None
        names += [row["stream"] for row in page["streams"]]
        if "after" not in page:
            return names
        query["after"] = page["after"]


@episode
async def listing_in_a_storm(o):
    unlisted = set()

    async def list_once():
        prefix = o.load.random.choice(("wave0/", "wave1/new", "del/", "keep/"))
        created, gone = {s for s in o.load.created if s.startswith(prefix)}, set(o.load.gone)
        if (names := await listing(o, prefix)) is not None:
            o.finding(108, names == sorted(set(names)) and all(name.startswith(prefix) for name in names), f"the listing of {prefix} is out of order, repeats a name or has a foreign one")
            o.finding(108, not gone & set(names), f"streams that had been deleted for good were listed: {sorted(gone & set(names))[:3]}")
            unlisted.update(created - gone - set(names))
        await sleep(0.2)
    await in_a_storm(o, list_once)
    for stream in unlisted:
        o.finding(108, await o.get(stream) == "deleted", f"{stream} had been created before a listing began, and was left out of it")


async def set_default(c, prefix, **fields):
    """The load changes defaults too, so this is recorded with its changes, and is repeated after a conflict."""
    for _ in range(20):
        status, table = await c.ask("GET", "/v1/retention-defaults", seconds=3)
        if status != 200:
            break
        began = now()
        status, reply = await c.ask("PUT", "/v1/retention-defaults", {"prefix": prefix, "expected_version": table["version"]} | fields, 0)
        c.record(t="defaults", t0=began, t1=now(), prefix=prefix, amount=[0, fields.get("max_count", 0)], exp=table["version"], version=reply.get("version"), **outcome(status, reply))
        if status != 409:
            return status == 200
    return False


@episode
async def default_limits_in_a_storm(o):
    """Each new default has a higher count. So a stream's must lie between the last that was confirmed before its creation and the last that was sent by then."""
    c, prefix, numbers = o.c, f"own/defaults{next(o.load.numbers)}/", itertools.count()
    sent, confirmed, allowed = 0, 0, {}

    async def raise_default():
        nonlocal sent, confirmed
        await sleep(1)
        sent += 1
        if await set_default(c, prefix, max_count=sent):
            confirmed = sent

    async def create():
        exempt = o.load.random.random() < 0.2
        stream, least = f"{prefix}{'exempt/' * exempt}{next(numbers)}", confirmed
        if (await c.ask("POST", path(stream, "/events"), {"events": [{"data": 1}] * 40, "expected_position": 0}, 0))[0] == 200:
            allowed[stream] = range(1) if exempt else range(least, sent + 1)
        await sleep(0.1)
    if not await set_default(c, f"{prefix}exempt/"):
        raise SetUpFailed("no default could be set")
    await in_a_storm(o, raise_default, create)
    for stream, counts in allowed.items():
        kept = (await c.ask("GET", path(stream, "/retention")))[1]
        count = kept.get("max_count", 0)
        o.finding(110, count in counts and kept.get("first_position") == max(0, 40 - (count or 40)), f"{stream} was created under a default count in {counts}, and has {kept}")


@episode
async def rollout_in_a_storm(o):
    """Existing streams get a count while they move. Meanwhile some are given limits of their own, and others are told again to keep everything."""
    c, group, rolled_out = o.c, f"own/rollout{next(o.load.numbers)}", 5
    names = {kind: [f"{group}{kind}{i}" for i in range(count)] for kind, count in (("/plain", 300), ("/own", 40), ("/whole", 40), ("/exempt/", 20), ("-beside/", 5))}
    allowed = {stream: {0} if kind.endswith("/") else {rolled_out} for kind in names for stream in names[kind]}
    own_limits = [(stream, count) for pair in zip(names["/own"], names["/whole"]) for stream, count in zip(pair, (20, 0))]
    first_kept = {}
    for stream in allowed:
        await c.ask("POST", path(stream, "/events"), {"events": [{"data": 1}] * 40, "expected_position": 0})

    async def set_own():
        if own_limits:
            stream, count = own_limits.pop()
            status, kept = await c.ask("PUT", path(stream, "/retention"), {"max_count": count} if count else {}, 0)
            if status == 200:
                allowed[stream], first_kept[stream] = {count}, kept["first_position"]
            elif status not in (503, "unsent"):
                allowed[stream].add(count)
        await sleep(0.05)

    async def has_ended():
        status, table = await c.ask("GET", "/v1/retention-defaults")
        return status == 200 and not any("rollout" in default for default in table["defaults"])
    if not (await set_default(c, f"{group}/exempt/") and await set_default(c, f"{group}/", max_count=rolled_out, existing=True)):
        raise SetUpFailed("no default could be set")
    await gather(o.wave(group, 3), in_a_storm(o, set_own, calm_seconds=0))
    if not o.finding(110, await c.until(has_ended, 120, 0.3), "a rollout had not ended two minutes after the last fault"):
        return
    for stream, counts in allowed.items():
        kept = (await c.ask("GET", path(stream, "/retention")))[1]
        firsts = {first_kept[stream]} if stream in first_kept else {40 - (count or 40) for count in counts}
        o.finding((51, 110), kept.get("max_count", 0) in counts and kept.get("first_position") in firsts, f"after a rollout, {stream} should have a count in {counts} and begin at {firsts}, and has {kept}")
