"""The audit trail, tokens that expire, the right to operate, and the factors of new streams."""
import asyncio, collections, itertools, re
from asyncio import gather, sleep
from chaos import one_fault
from cluster import now, read_head
from episodes import standalone
from load import path
from security import ONE, bearing

AUDIT, EXPIRY, OPERATE, FACTORS = 158, 159, 160, 161
SECONDS, LIFETIME_SECONDS = 40, 30
PREFIXES = ("f/", "f/a/", "f/a/b/", "f/c/")


async def harming(o, servers, until):
    o.ids, o.rules = {node: (await o.c.listed(node)).get("id") for node in o.c.nodes}, asyncio.Lock()
    while now() < until:
        await one_fault(o, o.random.choice(servers), False)
    await o.settle()
    o.calm_since = float("inf")


async def trail(o, seen):
    """Adds the entries to `seen`, by number, and says whether it read them all."""
    after = 0
    while (answer := await o.c.ask("GET", f"/v1/audit?after={after}&limit=200"))[0] == 200:
        for entry in answer[1]["entries"]:
            after += 1
            o.finding(AUDIT, entry["number"] == after and seen.setdefault(after, entry) == entry, f"entry {after} of the trail is {entry}, and was {seen.get(after)}")
        if not answer[1]["entries"]:
            return True
    return False


async def audited(o):
    """Only members are harmed while events are erased, since a node that stops may take its reports with it."""
    c, seen, erased, numbers = o.c, {}, set(), itertools.count()
    operator, eraser = [bearing((await c.new_token(name, right, "a/"))["token"]) for name, right in (("on-call", "--operate"), ("moderation", "--erase"))]

    async def start_waves(until):
        while now() < until:
            await o.node().http("POST", "/v1/waves", {"prefix": f"a/{next(numbers)}/", "factor": 3, "existing_only": True}, 11, operator)
            await sleep(1)

    async def erase(until):
        await o.post("a/chat", "base")
        while now() < until:
            if (position := (await o.post("a/chat", "secret"))[1].get("first_position")) is not None:
                if (await o.node().http("POST", path("a/chat", "/erase"), {"positions": [position]}, headers=eraser))[0] == 200:
                    erased.add(position)
            await sleep(0.1)

    async def read(until):
        while now() < until:
            await gather(trail(o, seen), sleep(2))
    until = now() + SECONDS
    await gather(harming(o, c.members, until), start_waves(until), erase(until), read(until))
    await sleep(10)
    until = now() + SECONDS / 2
    await gather(harming(o, c.servers, until), start_waves(until), read(until))
    o.finding(AUDIT, await trail(o, seen), "the trail of a healthy cluster cannot be read")
    starts = collections.Counter(int(re.search(r"\d+", e["detail"])[0]) for e in seen.values() if e["action"] == "wave.start" and "on-call" in e["caller"])
    waves = {wave["id"] for wave in (await c.ask("GET", "/v1/waves"))[1]["waves"]}
    o.finding(AUDIT, waves and {id: count for id, count in starts.items() if id >= min(waves)} == dict.fromkeys(waves, 1), f"the waves are {sorted(waves)}, and the trail has {dict(starts)}")
    noted = {int(re.search(r" at (\d+)", e["detail"])[1]) for e in seen.values() if e["action"] == "stream.erase" and "moderation" in e["caller"]}
    o.finding(AUDIT, erased and erased <= noted, f"of {len(erased)} erasures, the trail lacks those at {sorted(erased - noted)}")
    o.finding(AUDIT, "secret" not in str(seen), "the trail shows an event's content")
    c.say(f"audit: {len(seen)} entries, {len(waves)} waves, {len(erased)} erasures", loud=True)


async def expiring(o):
    """The token expires while the registry is down. It must stay so when everything starts again."""
    c, tails = o.c, []
    await o.post("chat/1", "open")
    asked = now()
    token = bearing((await c.new_token("brief", "--read", "chat/", "--append", "chat/", "--expires", f"{LIFETIME_SECONDS}s"))["token"])
    made = now()
    await sleep(2)
    for node in c.nodes:
        reader, writer = await node.connect()
        writer.write(node.request("GET", path("chat/1", "/events"), headers=token | {"Accept": "text/event-stream"}))
        o.finding(EXPIRY, (await read_head(reader))[0] == 200 or now() > asked + LIFETIME_SECONDS, "a token that had not expired could not tail")
        tails.append((reader, writer))

    async def served():
        answers = await gather(*(node.http(method, path("chat/1", "/events"), body, headers=token) for node in c.nodes for method, body in (("GET", None), ("POST", ONE))))
        return [status for status, _ in answers]
    await gather(*(member.stop() for member in c.members))
    await sleep(asked + LIFETIME_SECONDS - 4 - now())
    o.finding(EXPIRY, 401 not in (got := await served()) or now() > asked + LIFETIME_SECONDS, f"a token that had not expired got {got}")
    await sleep(made + LIFETIME_SECONDS + 0.3 - now())
    o.finding(EXPIRY, set(got := await served()) == {401}, f"an expired token got {got}")
    for reader, writer in tails:
        try:
            await asyncio.wait_for(reader.readuntil(b"\r\n0\r\n\r\n"), 2)
        except asyncio.TimeoutError:
            o.finding(EXPIRY, False, "a node did not end the tail of an expired token")
        except (OSError, EOFError):
            o.finding(EXPIRY, True)
        writer.close()
    await gather(*(node.stop() for node in c.nodes))
    await o.restart(*c.servers)
    await c.until(c.healthy, 60)
    o.finding(EXPIRY, set(got := await served()) == {401}, f"after a restart, an expired token got {got}")


async def operating_only(o):
    c, node, stream = o.c, o.node(), "chat/2"
    await o.post(stream, "secret")
    await c.command("feed", "enable")
    token, key = (await c.new_token("on-call", "--operate", ""))["token"], f"{c.dir}/on-call.token"
    await sleep(2)
    for method, url, body in (("GET", "/v1/audit", None), ("GET", path(stream, "/replicas"), None), ("POST", "/v1/waves", {"prefix": "chat/", "factor": 3})):
        o.finding(OPERATE, (status := (await node.http(method, url, body, 11, bearing(token)))[0]) == 200, f"{method} {url} with the right to operate got {status}")
    for method, url, body in (("GET", path(stream, "/events"), None), ("POST", path(stream, "/events"), ONE), ("POST", path(stream, "/erase"), {"positions": [0]}),
                              ("POST", path(stream, "/truncate"), {"before": 1}), ("DELETE", path(stream, "?expected_position=1"), None),
                              ("PUT", path(stream, "/retention"), {"max_count": 1, "expected_epoch": 1}), ("POST", "/v1/heads", {"streams": [stream], "last": True}),
                              ("PUT", "/v1/retention-defaults", {"prefix": "chat/", "max_age_seconds": 1, "existing": True, "expected_version": 0})):
        status, text = await node.http(method, url, body, headers=bearing(token), as_text=True)
        o.finding((58, OPERATE), "forbidden" in text and "secret" not in text, f"{method} {url} with the right to operate got {status}: {text[:200]}")
    with open(key, "w") as file:
        file.write(token)
    for words in (("read", stream), ("stream", "delete", stream), ("token", "create", "more", "--read", ""), ("node", "retire", "n1", "--force"), ("feed", "disable"), ("registry", "export", f"{c.dir}/export")):
        code, lines = await c.command(*words, "--tls", f"{c.certs}/ca.pem", "--token-file", key)
        o.finding((58, OPERATE), code == 1 and "secret" not in str(lines), f"{words} with the right to operate exited with {code}: {lines}")
    o.finding(OPERATE, (events := await o.get(stream)) == ["secret"], f"an operator's token left {stream} as {events}")


async def default_factors(o):
    """One change after another, each to its end, so the defaults that must result are known."""
    c, defaults, numbers, until = o.c, {}, itertools.count(), now() + SECONDS

    async def change():
        prefix, factor, kind = o.random.choice(PREFIXES), o.random.randint(1, 3), o.random.choice(("wave", "wave", "existing", "setting"))
        if kind == "setting":
            while (await c.command("settings", "--prefix", prefix, "--default-factor", factor))[0] != 0:
                await sleep(1)
            return defaults.update({prefix: factor})
        status, wave = await c.ask("POST", "/v1/waves", {"prefix": prefix, "factor": factor, "existing_only": kind == "existing"}, seconds=120)

        async def all_have_ended():
            status, reply = await c.ask("GET", "/v1/waves")
            return status == 200 and all(each["state"] != "running" for each in reply["waves"])
        o.finding(40, status == 200 and await c.until(all_have_ended, 120, 0.2), f"a wave did not end: {wave}")
        if kind == "wave":
            for longer in [each for each in defaults if each.startswith(prefix)]:
                del defaults[longer]
            defaults[prefix] = factor

    async def check(prefix):
        stream, wanted = f"{prefix}{next(numbers)}", defaults.get(max((each for each in defaults if prefix.startswith(each)), key=len, default=None), 1)
        if (await o.post(stream, "first"))[0] == 200 and (record := await o.load.describe(stream, 20)):
            o.finding(FACTORS, record["factor"] == wanted, f"under the defaults {defaults}, a new stream is {record}")

    async def operate():
        while now() < until:
            await change()
            await gather(*map(check, PREFIXES))
    await gather(harming(o, c.members * 2 + c.nodes, until), operate())
    await gather(*map(check, PREFIXES))


@standalone
async def audit_through_faults(first):
    async with first.aside(members=3, secure=True) as o:
        await audited(o)


@standalone
async def narrow_and_expiring_tokens(first):
    async with first.aside(secure=True) as o:
        await operating_only(o)
        await expiring(o)


@standalone
async def default_factors_through_faults(first):
    async with first.aside(nodes=4, members=3) as o:
        await default_factors(o)
