"""A sitting is one process of a lane, with namespaces and a record of its own. It plays one standalone episode, or else starts the
loaded cluster and plays one episode after another on it. It takes none after one that broke off."""
import asyncio, gc, json, os, random, resource, subprocess, sys, traceback
import cluster, deck, limits, load, results, wider
from cluster import MissedItsMoment, SetUpFailed, now
from episodes import EPISODES, STANDALONE, STUCK_SECONDS, Operator
from scopes import task_scope

SET_UP_SECONDS, READ_BACK_SECONDS = 300, 800
LONGEST_SECONDS = 600  # or the streams, and with them each wave and the record, would grow all through a run
LEAST_PATIENCE_SECONDS, PATIENCE_FACTOR = 600, 3  # after which an episode counts as hung


class Sitting:
    def __init__(self, directory, first_episode, seed, base_port, rate, hot_rate, verbose, minutes=None):
        self.queue, self.first_episode, self.seed = deck.Queue(os.path.dirname(directory)), first_episode, seed
        self.last_deal = now() + (float("inf") if minutes else LONGEST_SECONDS)
        self.c = cluster.Cluster(directory, base_port, *(0, 0) if first_episode[0] in STANDALONE else (), verbose=verbose)
        self.load = wider.WiderLoad(self.c, random.Random(f"load {seed} {first_episode}"), rate, hot_rate)
        self.o = Operator(self.c, self.load, random.Random(f"{seed} {first_episode}"))

    async def run(self):
        c = self.c
        self.load.spawn(self.watch_cores())
        try:
            await c.up()
            if c.nodes:
                await self.play_under_load()
            else:
                self.load.spawn(self.load.watch_own_delays())
                await self.play(*self.first_episode)
        except Exception:
            c.record(t="harness", t0=now(), text=traceback.format_exc())
        await self.load.disconnect()
        for server in c.servers:
            if server.running:
                server.signal("KILL")
            server.arrive()
        c.file.close()

    async def play_under_load(self):
        o, clients, dealt = self.o, self.load, self.first_episode
        async with asyncio.timeout(SET_UP_SECONDS):
            await clients.connect()
            await clients.connect_kurrent()
            await o.set_up()
            deleted = await limits.delete_much(o)
        clients.spawn(clients.run())
        waves = [clients.spawn(o.keep_waving(group)) for group in clients.MOVING]
        clients.spawn(o.watch_status())
        await asyncio.sleep(5)
        while dealt:
            played, sound = await self.play(*dealt)
            dealt = played and sound and now() < self.last_deal and self.queue.take("loaded")
        async with asyncio.timeout(READ_BACK_SECONDS):
            await self.read_back(waves, sound)
            if sound:
                await limits.space_is_freed(o, deleted)

    async def play(self, name, number):
        """Says whether it was played to its end, and whether the cluster is sound afterwards."""
        o, c, began, played = self.o, self.c, now(), False
        o.name, o.calm_since = name, float("inf")
        o.random.seed(f"{self.seed} {name} {number}")
        c.record(t="episode", name=name, t0=began)
        c.say(name, loud=True)
        try:
            async with task_scope(only_on_failure=True), asyncio.timeout(max(LEAST_PATIENCE_SECONDS, PATIENCE_FACTOR * deck.seconds_of(name))):
                await EPISODES[name](o)
            played = True
        except Exception as failure:
            again = isinstance(failure, MissedItsMoment) and self.queue.deal_again(name)
            c.record(t="missed" if again else "harness", t0=now(), text=f"{name}: {failure if isinstance(failure, SetUpFailed) else traceback.format_exc()}")
            c.say(f"  {name} could not be played{', and is dealt once more' * again}: {failure!r}", loud=True)
        sound = not c.nodes or await o.settle()
        c.rebooting = False
        if played:
            c.record(t="played", name=name, t0=began, t1=now())
        return played, sound

    async def read_back(self, waves, sound):
        o, c, clients = self.o, self.c, self.load
        c.record(t="episode", name="end", t0=now())
        c.say("reading everything back", loud=True)
        o.waving = clients.sending = False
        await asyncio.wait(waves, timeout=STUCK_SECONDS + 10 if sound else 0)
        await asyncio.sleep(14)  # tails and copies must catch up with nothing to prompt them
        clients.tailing = False
        for stream in o.steady if sound else ():
            replicas = (await c.ask("GET", load.path(stream, "/replicas")))[1].get("replicas", [])
            c.finding(32, all(r.get("end", 0) >= clients.end[stream] for r in replicas), f"a copy of {stream} stays behind {clients.end[stream]}: {replicas}")
        created = list(clients.created)
        for at in range(0, len(created), 1000):
            await asyncio.gather(*map(clients.read_back, created[at:at + 1000]))

    async def watch_cores(self):
        """Records the share of each second for which the lane's cores were idle."""
        names = {f"cpu{core}" for core in os.sched_getaffinity(0)}

        def ticks():
            with open("/proc/stat") as file:
                rows = [[int(count) for count in counts[:8]] for name, *counts in map(str.split, file) if name in names]
            return now(), sum(row[3] + row[4] for row in rows), sum(map(sum, rows))
        last = ticks()
        while True:
            await asyncio.sleep(1)
            (t0, idle_before, all_before), (t1, idle, all_now) = last, (last := ticks())
            self.c.record(t="cores", idle=round((idle - idle_before) / max(1, all_now - all_before), 2), t0=t0, t1=t1)


def main(directory, mount_point, settings):
    """Each server gets a /dev/shm of its own, which would hide a run that lies there. So it is reached through `mount_point`."""
    if mount_point:
        subprocess.run(["mount", "--bind", os.path.dirname(directory), mount_point], check=True)
        directory = f"{mount_point}/{os.path.basename(directory)}"
    os.environ |= {"TMPDIR": directory, "STREAMLIFT": f"{os.path.dirname(directory)}/build/bin/streamlift"}
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    asyncio.run(Sitting(directory, **json.loads(settings)).run())
    gc.disable()
    results.save(directory)
    sys.stdout.flush()
    os._exit(0)  # It would take seconds to free the record.


if __name__ == "__main__":
    main(*sys.argv[1:])
