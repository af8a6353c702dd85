"""A mirror whose source loses events in a forced recovery, and what subscribers and retries find after the promotion."""
import uuid
from asyncio import gather, sleep
from episodes import standalone
from feed_rules import enable, post, recover_from
from ledger import Ledger, read_all
from load import path
from mirroring import CATCHES_UP_SECONDS, running_mirror


async def is_equal(mirror, *streams):
    async def equal():
        return all([await read_all(mirror.source.c, stream) == await read_all(mirror.standby.c, stream) for stream in streams])
    return await mirror.standby.c.until(equal, CATCHES_UP_SECONDS, 0.5)


@standalone
async def mirror_keeps_what_its_source_loses(first):
    async with first.aside() as o, o.aside() as standby:
        c, owner = o.c, o.node()
        await enable(o)
        cut, resumed = [await o.own_stream(1, [owner], recorded=False) for _ in range(2)]
        sound = await o.own_stream(3, recorded=False)
        older = await owner.copy_disk()
        for stream in (cut, resumed) * 3:
            await post(o, stream, "lost at the source")
        async with running_mirror(o, standby, processes=1) as mirror:
            if not o.finding((169, 266), await is_equal(mirror, cut, resumed, sound), f"the streams that existed were not copied: {mirror.last_words()}"):
                return
            o.finding(268, (got := [len(await standby.quorum(stream)) for stream in (cut, sound)]) == [1, 3], f"streams at factors 1 and 3 have {got} on the standby")
            held = {stream: await read_all(standby.c, stream) for stream in (cut, resumed)}
            await recover_from(o, owner, older)
            for stream in (cut, resumed, sound) * 6:
                await post(o, stream, "another history")

            async def named():
                code, lines = await standby.c.command("mirror", "status")
                return code == 1 and isinstance(lines[-1], dict) and {each["stream"] for each in lines[-1]["diverged"]} == set(held)
            o.finding((272, 281), await c.until(named, CATCHES_UP_SECONDS, 2), f"the source has lost events of {list(held)}, and the status does not name those as diverged")
            o.finding(281, await is_equal(mirror, sound), "beside streams that have diverged, another is not mirrored")
            for stream, events in held.items():
                o.finding((281, 282), (got := await read_all(standby.c, stream)) == events, f"the source lost events and took others, and the standby's {stream} reads {got}")
            await gather(c.ask("POST", path(cut, "/truncate"), {"before": 2}), c.ask("POST", path(resumed, "/truncate"), {"before": len(held[resumed])}))

            async def truncated():
                return await read_all(standby.c, cut) == held[cut][2:]
            o.finding(282, await c.until(truncated, CATCHES_UP_SECONDS, 0.5), f"a diverged stream was truncated before 2 at the source, and reads {await read_all(standby.c, cut)} on the standby")
            o.finding(282, await is_equal(mirror, resumed), "a diverged stream was truncated at the standby's end, and is not mirrored again")
        code, lines = await standby.c.command("mirror", "promote")
        o.finding(279, cut in str(lines), f"a promotion exited with {code}, and did not name the diverged {cut}: {lines}")
        o.finding((170, 282), (got := await read_all(standby.c, cut)) == held[cut][2:], f"after the promotion, the only copy of the source's lost events reads {got}")


@standalone
async def subscribers_and_retries_after_a_promotion(first):
    """The mirror dies, and the source goes on for a moment."""
    async with first.aside() as o, o.aside() as standby:
        ledger, retried = Ledger(o, [f"p/{i}" for i in range(6)]), {"events": [{"id": str(uuid.uuid4()), "data": "once"}]}
        await enable(o)
        await gather(*(ledger.write(stream, 20) for stream in ledger.streams * 3))
        async with running_mirror(o, standby, processes=1) as mirror:
            if not await mirror.catches_up():
                return
            for method, url, body in (("POST", "/events", {"events": [{"data": 1}]}), ("POST", "/erase", {"positions": [0]})):
                o.finding(269, (got := await standby.c.ask(method, path("p/0", url), body, 0))[0] == 503, f"a standby answered {method} {url} with {got}")
            answer = await o.c.ask("POST", path("retried", "/events"), retried)
            if not o.finding(169, await is_equal(mirror, "retried", *ledger.streams), f"the standby did not come to equal its source: {mirror.last_words()}"):
                return
            o.finding(272, (status := await standby.c.command("mirror", "status"))[0] == 0, f"the status of a mirror that has caught up is {status}")
        mirrored = await ledger.histories()
        await gather(*(ledger.write(stream, 20) for stream in ledger.streams[:4] * 2), sleep(11))
        await ledger.note_checkpoints()
        await gather(*(server.stop() for server in o.c.servers))
        o.finding((272, 273), (status := await standby.c.command("mirror", "status"))[0] == 1 and status[1][-1]["lag_seconds"] > 10, f"the mirror died over ten seconds ago, and its status is {status}")
        if not o.finding(170, (promoted := await standby.c.command("mirror", "promote"))[0] == 0, f"the promotion of a healthy standby gave {promoted}"):
            return
        ledger.o, ledger.forked = standby, True
        o.finding((170, 274), await ledger.histories() == mirrored, "a promoted standby lacks what the mirror had copied")
        again = await standby.c.ask("POST", path("retried", "/events"), retried)
        o.finding(276, again == answer and len(await read_all(standby.c, "retried")) == 1, f"an append got {answer} at the source, and its retry {again} on the promoted standby")
        await ledger.check_checkpoints("after a promotion", also=(275,))
        await gather(*(ledger.write(stream, 20) for stream in ledger.streams * 3))
        await ledger.check_checkpoints("after a promotion and new appends", also=(275,))
