"""A mirror between two clusters, while both of them and the mirror itself fail. What the standby shows is recorded as a read of the source."""
import asyncio, contextlib, json, os, signal, subprocess
from asyncio import ensure_future, gather, sleep
from backups import read_as_saved
from busy import busy_aside, come_to_rest, drivers
from chaos import after, faults, listed, repeated, whole
from cluster import Host, SetUpFailed, launcher, now
from episodes import heavy_standalone
from erasing import Erasing, keys_in_files
from load import path, seen
from wider import WiderLoad

CATCHES_UP_SECONDS = 120
FEED_SECONDS, FEED_SECONDS_AFTER_A_CRASH = 1, 30  # for which news may be on its way to the feed, which no lag shows
WITHOUT_LIMITS = ("steady", "wave0", "wave1", "xplain")


class Mirror:
    """Its processes have a machine of their own."""

    def __init__(self, source, standby):
        self.source, self.standby, self.random = source, standby, source.random
        self.host, self.processes, self.announced_by, self.diverged = Host("mirror", 3), [], 0, {}

    def start(self):
        c, to = self.source.c, self.standby.c
        with open(f"{c.dir}/mirror.log", "a") as log:
            return subprocess.Popen([*self.host.enter, launcher(), "mirror", "run", "--from", c.addresses(c.nodes), "--to", to.addresses(to.nodes)],
                                    env=os.environ | {"STREAMLIFT_JAVA_OPTS": f"-Xmx400m {c.java_options}"}, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def last_words(self):
        return open(f"{self.source.c.dir}/mirror.log").read()[-400:]

    async def harm(self, until):
        while not until():
            index, kind, seconds = self.random.randrange(2), self.random.choice(("kill", "pause", "cut", "cut")), self.random.choice((0.3, 2, 5, 12))
            self.source.c.say(f"mirror {index}: {kind} for {seconds} s")
            if kind == "kill":
                self.processes[index].kill()
                self.processes[index].wait()
                self.processes[index] = self.start()
            elif kind == "pause":
                self.processes[index].send_signal(signal.SIGSTOP)
            else:
                nodes = self.random.choice((self.source, self.standby)).c.nodes
                await self.host.filter(f"ip saddr {{ {', '.join(node.ip for node in self.random.sample(nodes, self.random.choice((1, 3))))} }} drop")
            await sleep(seconds)
            self.processes[index].send_signal(signal.SIGCONT)
            await self.host.filter(replace=True)
            await sleep(self.random.uniform(1, 6))

    async def through_faults(self, seconds):
        over = after(seconds)
        await gather(self.harm(over), faults(self.source, over, 1), faults(self.standby, over, 1))
        if not all(await gather(self.source.settle(), self.standby.settle())):
            raise SetUpFailed("a cluster did not recover")
        self.announced_by = now() + FEED_SECONDS_AFTER_A_CRASH

    async def is_caught_up(self, since):
        asked, (_, lines) = now(), await self.standby.c.command("mirror", "status")
        if not isinstance(status := lines[-1], dict):
            return False
        self.diverged = {each["stream"]: each["reason"] for each in status["diverged"]}
        return status["phase"] == "following" and not status["waiting"] and asked - max(status["lag_seconds"], status["sweep_lag_seconds"]) > since

    async def catches_up(self):
        since = max(now() + FEED_SECONDS, self.announced_by)
        caught_up = await self.standby.c.until(lambda: self.is_caught_up(since), CATCHES_UP_SECONDS, 2)
        self.source.finding((169, 281), not self.diverged, f"streams have diverged, though the source has lost nothing: {self.diverged}")
        return self.source.finding(169, caught_up, f"the mirror has not caught up in {CATCHES_UP_SECONDS} s without a fault: {self.last_words()}")


@contextlib.asynccontextmanager
async def mirrored(source):
    if (enabled := await source.c.command("feed", "enable"))[0] != 0:
        raise SetUpFailed(f"no feed: {enabled}")
    rates = source.load.rate, source.load.hot_rate
    async with source.aside(clients=WiderLoad) as standby, drivers(standby):
        source.load.rate, source.load.hot_rate = rates
        standby.ids = {node: (await standby.c.listed(node)).get("id") for node in standby.c.nodes}
        async with running_mirror(source, standby, processes=2) as mirror:
            yield mirror


@contextlib.asynccontextmanager
async def running_mirror(source, standby, processes):
    mirror = Mirror(source, standby)
    await mirror.host.plug_in()
    mirror.processes = [mirror.start() for _ in range(processes)]
    try:
        yield mirror
    finally:
        for process in mirror.processes:
            process.kill()
            process.wait()
        await mirror.host.unplug()


async def states(o, names):
    found = {}
    for at in range(0, len(names), 50):
        found |= zip(names[at:at + 50], await gather(*(whole(o, name) for name in names[at:at + 50])))
    return found


def contents(state):
    return {name: value for name, value in state.items() if name not in ("read", "factor", "_")}


async def keep_reading(mirror):
    """Whatever the standby shows of a stream, at any moment, was committed at the source."""
    c, load = mirror.source.c, mirror.source.load
    while True:
        await sleep(0.05)
        stream = load.pick(WITHOUT_LIMITS)
        status, reply = await mirror.standby.c.ask("GET", path(stream, "/events?direction=backward&limit=20"), seconds=0)
        if status == 200:
            c.record(t="read", s=stream, via="java", saved=(169,), limit=20, back=True, t0=c.began, t1=now(), r="ok", ev=[*map(seen, reply["events"])], more=reply.get("more"), **{"from": None})


@heavy_standalone
async def mirror_catches_up_and_is_promoted(first):
    """The source is then lost under load. One mirror is frozen until after the promotion, and the source is back by then."""
    async with busy_aside(first, clients=WiderLoad) as o, mirrored(o) as mirror:
        c, standby, load = o.c, mirror.standby, o.load
        reading = load.spawn(keep_reading(mirror))
        await mirror.through_faults(45)
        async with o.quietly():
            if not await mirror.catches_up():
                return
        for stream in ("steady/0", "own/new"):
            status, _ = await standby.post(stream, "too early", seconds=3)
            o.finding((170, 269), status == 503, f"a standby answered an append with {status}")
        await sleep(10)
        o.finding((169, 270), all(process.poll() is None for process in mirror.processes), f"a mirror has ended by itself: {mirror.last_words()}")
        reading.cancel()

        for process in mirror.processes:
            process.send_signal(signal.SIGSTOP)
        await c.cut(c.nodes, [mirror.host])
        await come_to_rest(o)
        asked, (code, lines) = now(), await standby.c.command("mirror", "status")
        events_until, all_until = (asked - lines[-1][lag] - FEED_SECONDS for lag in ("lag_seconds", "sweep_lag_seconds"))
        promoting = ensure_future(repeated(standby, "mirror", "promote", kill=True))
        await faults(standby, after(4), 1)
        await gather(promoting, standby.settle())
        code, lines = await standby.c.command("mirror", "promote")
        if not o.finding(170, code == 0, f"the promotion of a healthy standby exited with {code}: {lines[-3:]}"):
            return
        names = sorted({name for name in (*load.created, *await listed(standby, "")) if not name.startswith(("$", "own/")) and not name.startswith("hot/")})
        held = await states(standby, names)
        for name, state in held.items():
            if load.created.get(name, now()) < min(events_until, all_until) or state.get("ev"):
                c.record(t="saved", s=name, via="standby", t0=events_until if name.startswith(WITHOUT_LIMITS) else min(events_until, all_until), t1=asked, **state)
        await read_as_saved(standby.c, c, "hot/0", (169,), events_until, asked)

        lasting = [name for name, state in held.items() if state["r"] == "ok" and name.startswith(WITHOUT_LIMITS)]
        await gather(*(load.insist(load.new(name)) for name in lasting), o.post("own/later", "x"))
        await c.heal()
        for process in mirror.processes:
            process.send_signal(signal.SIGCONT)
        codes = [await asyncio.to_thread(process.wait, 60) for process in mirror.processes]
        o.finding((170, 277), codes == [1, 1], f"after the promotion the mirrors exited with {codes}: {mirror.last_words()}")
        o.finding((170, 277), await standby.get("own/later") == "no_such_stream", "a mirror created a stream after the promotion")
        for name in lasting:
            status, reply = await standby.post(name, "after")
            o.finding(170, reply.get("first_position") == held[name]["next"], f"{name} ended at {held[name]['next']} when it was promoted, and an append got {status} {reply}")
        o.finding(170, "too early" not in await standby.get("steady/0"), "an append that the standby had refused is stored")


@heavy_standalone
async def mirror_equals_its_source(first):
    """Once the load has ended. Streams with an age limit differ by the moment at which they are read, so only their ends and limits are compared."""
    async with busy_aside(first, clients=WiderLoad) as o, mirrored(o) as mirror:
        o.load.spawn(keep_reading(mirror))
        await mirror.through_faults(45)
        await come_to_rest(o)
        if await mirror.catches_up():
            names = [name for name in sorted({*await listed(o, ""), *await listed(mirror.standby, "")}) if not name.startswith("$")]
            originals, copies = await gather(states(o, names), states(mirror.standby, names))
            for name in names:
                original, copy = (contents(each[name]) | ({"ev": None, "first": None} if 0 < originals[name].get("age", 0) < 1000 else {}) for each in (originals, copies))
                differs = {field: (str(original.get(field))[-120:], str(copy.get(field))[-120:]) for field in {*original, *copy} if original.get(field) != copy.get(field)}
                o.finding((169, 267, 270, 271), not differs, f"the mirror has caught up, and {name} differs from its source: {json.dumps(differs)}")


@heavy_standalone
async def mirror_applies_erasures(first):
    async with first.aside(members=3, clients=WiderLoad) as o:
        run = Erasing(o)
        try:
            await run.set_up()
            async with mirrored(o) as mirror:
                clients = [o.load.spawn(work) for work in (run.keep_waving(), *(run.client() for _ in range(12)))]
                await mirror.through_faults(40)
                run.going = o.load.tailing = False
                await asyncio.wait(clients, timeout=100)
                if await mirror.catches_up():
                    await compare_erased(o, run, mirror.standby)
        finally:
            await run.end()


async def compare_erased(o, run, standby):
    await run.read_everything()
    for stream in run.streams:
        original, copy = await gather(whole(o, stream), whole(standby, stream))
        o.finding((154, 169, 267), original["ev"] == copy["ev"], f"{stream} differs from its source: {[pair for pair in zip(original['ev'], copy['ev']) if pair[0] != pair[1]][:3]}, with {copy['next']} of {original['next']} events")
    code, lines = await standby.c.command("cluster", "wiped", "--now", "--wait", "6m", seconds=400)
    o.finding((155, 169), code == 0, f"a wipe of a healthy standby exited with {code}: {lines}")
    gone = {run.keys[stream].get(position) for stream, position in run.erased_at}
    for node in standby.c.nodes:
        left = {file: sorted(keys & gone)[:3] for file, keys in (await asyncio.to_thread(keys_in_files, f"{node.data}/node", node.memory)).items() if keys & gone}
        o.finding((155, 169), not left, f"{node} of the standby has been wiped, and holds events that were erased at the source: {left}")
