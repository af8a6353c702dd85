"""Streams that go back to an earlier state by a recovery or a restore, and the subscribers that resume on them from checked positions."""
import os, uuid
from asyncio import gather
from busy import drivers
from chaos import after
from cluster import MissedItsMoment, SetUpFailed
from episodes import standalone
from ledger import Ledger, tail
from load import path


async def check_around_a_reset(o, ledger, what):
    """A third of the streams grow before the reset, and a third after it."""
    ledger.o, ledger.forked = o, True
    await ledger.check_checkpoints(f"after {what}")
    await ledger.use(ledger.streams[::3], after(2))
    await ledger.check_checkpoints(f"after {what} and new appends")
    await o.c.command("stream", "confirm-reset", "--all")
    await ledger.use(ledger.streams[1::3], after(2))
    await gather(*(node.stop() for node in o.c.nodes))
    await o.restart(*o.c.nodes)
    await o.c.until(o.c.healthy, 60)
    await ledger.check_checkpoints(f"after {what}, a reset and a crash")


async def check_command(o, ledger, file):
    """The command line resumes as the Java client does."""
    for stream in ledger.streams[:3]:
        history = await ledger.history(stream)
        for position, data, checked in (ledger.checkpoints[stream][at] for at in (0, -1)):
            with open(file, "w", newline="") as out:
                out.write(f"{checked}\r\n")
            code, lines = await o.c.command("tail", stream, "--checkpoint", file, "--limit", 1, seconds=20)
            right = lines[:1] and lines[0]["data"] == history[position + 1] if history.get(position) == data and code == 0 else history.get(position) != data and code == 1
            o.finding((152, 213), right, f"`tail --checkpoint` after position {position} of {stream} exits {code}: {str(lines)[:200]}")
            if code == 0 and lines[-1]["position"] + 1 in history:
                following = lines[-1]["position"] + 1
                code, lines = await o.c.command("tail", stream, "--checkpoint", file, "--limit", 1, seconds=20)
                o.finding(215, code == 0 and lines[0]["position"] == following, f"a second run of `tail --checkpoint` should go on at {following}, and exits {code}: {str(lines)[:200]}")


@standalone
async def checked_tails_after_a_recovery(first):
    async with first.aside() as o:
        c, node, ledger = o.c, o.node(), Ledger(o, [f"p/{i}" for i in range(12)])
        await gather(*(ledger.write(stream, 20) for stream in ledger.streams * 3))
        if not await c.until(lambda: o.wave("p", 1, [node]), 20):
            raise SetUpFailed("a wave did not end")
        older = await node.copy_disk()
        await gather(*(ledger.write(stream, 20) for stream in ledger.streams[:9] * 4))
        await ledger.note_checkpoints()
        await node.stop()
        await node.swap_disk()
        node.start("--replace-lost-disk")
        await node.serving()
        code, lines = await c.command("stream", "recover", "--all", "--from-dir", f"{older}/node", "--accept-data-loss")
        if o.finding(122, code == 0, f"a recovery from an older disk exits {code}: {lines[-3:]}"):
            await check_around_a_reset(o, ledger, "a recovery")
            await check_command(o, ledger, f"{c.dir}/checkpoint")


async def back_up_and_go_on(first, folder):
    """Returns the ledger of a cluster that is gone, and what its backup holds."""
    async with first.aside() as o:
        ledger = Ledger(o, [f"p/{i}" for i in range(12)])
        await gather(*(ledger.write(stream, 20) for stream in ledger.streams * 3))
        for _ in range(12):
            await gather(*(o.post(stream, os.urandom(300_000).hex(), id=str(uuid.uuid4())) for stream in ledger.streams[:3]))
        saved = await ledger.histories()
        if (await o.c.command("backup", "create", folder))[0] != 0:
            raise SetUpFailed("no backup")
        await gather(*(ledger.write(stream, 20) for stream in ledger.streams[:9] * 4))
        await ledger.note_checkpoints()
    return ledger, saved


async def break_off_a_restore(o, ledger, saved, folder):
    """The command is killed, and every node loses power. Returns the streams that it has begun and not finished, whose appends must be refused on every API."""
    c, ledger.o = o.c, o
    for node in c.nodes:
        node.set(undo=1)
    await c.command("backup", "restore", folder, "--factor", o.random.choice((1, 3)), "--cap", 1, seconds=8)
    await gather(*(node.stop() for node in c.nodes))
    for node in c.nodes:
        node.lose_unflushed_writes(o.random)
    await o.restart(*c.nodes)
    await o.until_ready()
    held = await ledger.histories()
    unfinished = [stream for stream, events in held.items() if (await c.ask("GET", path(stream)))[0] == 200 and len(events or ()) < len(saved[stream])]
    if not unfinished:
        raise MissedItsMoment("the restore left no stream unfinished")

    async def try_to_append(stream):
        for expected in (None, len(held[stream] or ())):
            for via in (o.node().name, "java", f"grpc:{o.node()}")[:3 if stream in unfinished[:3] else 1]:
                answer = (await o.load.send(o.load.new(stream, expected), via))["r"]
                o.finding(153, answer != "ok", f"{stream} took an append through {via} at position {len(held[stream] or ())}, with {len(saved[stream])} events to restore")
        error, events = await tail(o.node(), "GET", path(stream, "/events"), 1, 3, headers={"Last-Event-ID": ledger.checkpoints[stream][len(saved[stream]) - 1][2]})
        o.finding(152, error != "lost" and not events, f"a tail resumed on {stream} at a position that its restore has yet to reach, and got {error or len(events)}")
    await gather(*map(try_to_append, unfinished))
    await o.wave("p", 2, o.random.sample(c.nodes, 2))
    await gather(*map(try_to_append, unfinished[:3]))
    return unfinished


async def restore_in_two_runs(first, given_up):
    folder = f"{first.c.dir}/positions-{next(first.load.numbers)}"
    ledger, saved = await back_up_and_go_on(first, folder)
    async with first.aside() as o, drivers(o):
        unfinished = await break_off_a_restore(o, ledger, saved, folder)
        if given_up:
            code, _ = await o.c.command("stream", "confirm-reset", "--all")
            o.finding((153, 249), code == 1 and not await ledger.write(unfinished[0]), f"a plain confirm-reset exits {code} beside an unfinished restore, or gives it up")
        code, lines = await o.c.command(*(("stream", "confirm-reset", "--all", "--give-up-restore") if given_up else ("backup", "restore", folder, "--unpaced")))
        o.finding((90, 153), code == 0 and (given_up or await ledger.histories() == saved), f"a restore broke off, and the command that ends it exits {code}: {lines[-3:]}")
        await check_around_a_reset(o, ledger, "a restore that was given up" if given_up else "a restore")
        o.finding((31, 153), all(await gather(*(ledger.write(stream, 10) for stream in unfinished))), "a stream takes no append, though its restore has ended")
        if not given_up:
            await check_command(o, ledger, f"{o.c.dir}/checkpoint")


@standalone
async def checked_tails_after_a_restore(o):
    await restore_in_two_runs(o, given_up=False)


@standalone
async def restore_is_given_up(o):
    await restore_in_two_runs(o, given_up=True)
