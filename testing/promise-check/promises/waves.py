"""What waves promise an operator: caps, overruling, zones, and the copies that they leave behind."""
import uuid
from asyncio import gather, sleep
from cluster import SetUpFailed, now
from episodes import standalone
from operating import fill

CAP, PIECE = 256 << 10, 128 << 10


async def start(o, prefix, factor, onto=(), **more):
    status, wave = await o.c.ask("POST", "/v1/waves", {"prefix": prefix, "factor": factor} | ({"onto": [node.name for node in onto]} if onto else {}) | more)
    if status != 200:
        raise SetUpFailed(f"no wave: {wave}")
    return f"/v1/waves/{wave['id']}"


async def end_of(o, wave, seconds=60):
    async def state():
        state = (await o.c.ask("GET", wave))[1].get("state")
        return state not in ("running", "paused") and state
    return await o.c.until(state, seconds, 0.05)


@standalone
async def caps_bind_their_own_waves(o):
    """A capped wave begins the moment that another has moved the same stream. A wave with no cap runs beside it."""
    async with o.aside() as o:
        (first, second, third), size = o.c.nodes, 2 << 20
        capped, free = [await o.own_stream(1, [first], recorded=False) for _ in range(2)]
        await gather(fill(o, capped, "x", size >> 10), fill(o, free, "x", 8 * size >> 10))
        await end_of(o, await start(o, "own/", 1, [second]))
        began = now()

        async def seconds_of(stream, **cap):
            o.finding(40, await end_of(o, await start(o, stream, 1, [third], **cap)) == "done", f"the wave of {stream} did not end")
            return now() - began
        slow, quick = await gather(seconds_of(capped, cap_bytes_per_second=CAP), seconds_of(free))
        o.finding(42, slow >= (size - PIECE) / CAP - 0.1, f"{size} bytes were copied in {slow:.1f} s, under a cap of {CAP} a second")
        o.finding(78, quick < 4 * size / CAP, f"a wave with no cap took {quick:.1f} s beside a capped one")


@standalone
async def overruled_wave(o):
    async with o.aside() as o:
        stream = await o.own_stream(1, recorded=False)
        await fill(o, stream, "x", 4096)
        earlier = await start(o, "own/", 3, cap_bytes_per_second=CAP)
        await o.post("own/created-meanwhile", "x")
        o.finding(78, len(quorum := await o.quorum("own/created-meanwhile")) == 3, f"a stream that was created during a wave to factor 3 is on {quorum}")
        later = await start(o, stream, 2)
        ends = await gather(end_of(o, earlier), end_of(o, later))
        factor = len(await o.quorum(stream))
        o.finding(78, (ends, factor) == (["overruled", "done"], 2), f"a wave to factor 3 and a later one to factor 2 ended as {ends}, and the stream has factor {factor}")


@standalone
async def left_copy_saves_a_stream(o):
    """Its new owner's disk is destroyed just after the move. The old copy must still be there long after its 30 s."""
    async with o.aside() as o:
        c, (old, new, _) = o.c, o.c.nodes
        stream = await o.own_stream(1, [old], recorded=False)
        await o.post(stream, "before the move", id=str(uuid.uuid4()))
        await end_of(o, await start(o, stream, 1, [new]))
        await new.stop()
        await new.swap_disk()
        new.start("--replace-lost-disk")
        if not await new.serving():
            raise SetUpFailed(f"the disk was not replaced: {new.last_words()}")
        await sleep(40)
        o.finding(26, (events := await o.get(stream)) == "lost", f"the only disk of {stream} is gone, and it reads {events}")
        await c.command("stream", "recover", stream, "--accept-data-loss")
        o.finding(76, (events := await o.get(stream)) == ["base", "before the move"], f"{stream} was recovered from the copy that it had left, and reads {events}")


@standalone
async def stream_regains_its_zones(o):
    """It is created while the only node of one zone is down."""
    async with o.aside(nodes=4) as o:
        c, zones = o.c, [node.zone for node in o.c.nodes]
        absent = next(node for node in c.nodes if zones.count(node.zone) == 1)

        async def is_listed(state):
            return (await c.listed(absent)).get("state") == state

        async def spans_all():
            return len({node.zone for node in await o.quorum("s")}) == 3

        async def is_repaired():
            degraded = (await c.status())["streams"].get("degraded")
            o.finding(79, (spans := await spans_all()) or degraded != 0, "a stream in two zones of three is not counted as degraded")
            return spans
        await c.command("settings", "--default-factor", 3)
        await absent.stop("TERM")
        if not await c.until(lambda: is_listed("down"), 20) or (await o.post("s", "base"))[0] != 200 or await spans_all() or not await o.restart(absent):
            raise SetUpFailed("no stream was created in two zones")
        await c.until(lambda: is_listed("up"), 20)
        o.finding(79, await c.until(is_repaired, 90, 0.3), "a stream stayed in two zones for 90 s after the third had come back")
        o.finding(1, (events := await o.get("s")) == ["base"], f"after its repair, the stream reads {events}")
