"""The operator, who keeps waves running, and the faults. Each episode starts from a healthy cluster."""
import asyncio, contextlib, os, shutil, uuid
from asyncio import gather, sleep
from cluster import Cluster, SetUpFailed, now, sh
from load import Load, path
from scopes import task_scope

EPISODES, CARVE_OUTS, STANDALONE, LIGHT = {}, [], set(), set()
# pacing.md lets a wave take two minutes over a long stream that is being written, unless it has a deadline. The check allows none more than one.
LONG_GROUPS, LONG_WAVE_SECONDS = ("hot", "big", "xbig", "flood/", "handed/"), 25
STUCK_SECONDS = 240  # A wave or a cluster that is late is watched for so long, to tell a slow one from one that never gets there.
MAX_DESCRIBED = 100  # of one group at once. Only the cold streams are more


def episode(play):
    EPISODES[play.__name__] = play
    return play


def heavy_standalone(play):
    """An episode that starts every cluster that it needs. Its operator's own cluster has no servers."""
    STANDALONE.add(play.__name__)
    return episode(play)


def standalone(play):
    """The same, with so few servers and requests that a small lane can play it."""
    LIGHT.add(play.__name__)
    return heavy_standalone(play)


def carve_out(play):
    """An episode that aims at what a document's limit takes back."""
    CARVE_OUTS.append(play.__name__)
    return episode(play)


class Operator:
    def __init__(self, cluster, load, random):
        self.c, self.load, self.random, self.finding = cluster, load, random, cluster.finding
        self.steady = load.streams["steady"] + load.streams["quiet"]
        self.waving, self.only_three, self.onto_allowed, self.upsets, self.repairing = True, False, True, 0, False
        self.goals, self.reached, self.ids, self.id_may_change, self.name, self.serial = {}, {}, {}, set(), "start", 0
        self.slowest_post_seconds, self.factors = 0, (1, 1, 1, 2, 3, 3, 3, 3, 5)

    # Waves

    async def set_up(self):
        await gather(*(self.load.insist(self.load.new(s), via="java" if group == "cold" else None) for group, streams in self.load.streams.items() for s in streams))
        await gather(*(self.wave(group, 3) for group in ("steady", "quiet", "keep")))
        await self.c.command("settings", "--default-factor", 1)
        self.ids = {node: (await self.c.listed(node)).get("id") for node in self.c.nodes}

    async def keep_waving(self, group):
        while self.waving:
            factor = 3 if self.only_three else self.random.choice(self.factors)
            onto = self.random.sample(self.c.nodes, self.random.randint(factor, max(factor, 3))) if self.onto_allowed and self.random.random() < 0.7 else []
            await self.wave(group, factor, onto, meddle=self.random.random() < 0.15)
            rested = now() + self.random.random() * self.load.MOVING[group]
            while now() < rested and self.waving and not (self.only_three and self.reached[group] != 3):
                await sleep(0.05)

    async def wave(self, group, factor, onto=(), meddle=False):
        c, names, upsets = self.c, [node.name for node in onto], self.upsets
        self.goals[group], self.reached[group] = (factor, names), None
        order = {"prefix": f"{group}/", "factor": factor} | ({"onto": names} if onto else {}) | ({"existing_only": True} if c.newest else {})
        order |= {"finish_in_seconds": LONG_WAVE_SECONDS} if group.startswith(LONG_GROUPS) else {}
        status, wave = await c.ask("POST", "/v1/waves", order, seconds=0)
        if status != 200:
            await sleep(1)
            return False
        url, running_at, began, late = f"/v1/waves/{wave['id']}", now(), now(), False
        if meddle:
            await sleep(self.random.random())
            for order in self.random.choice((["pause", "resume"], ["cancel"])):
                status, reply = await c.ask("POST", f"{url}/{order}", seconds=200)
                if status == 200:
                    wanted = {"pause": "paused", "resume": "running", "cancel": "cancelled"}[order]
                    self.finding(42, reply.get("state") in (wanted, "done", "overruled"), f"a wave was told to {order}, and is {reply}")
                await sleep(self.random.random())
        while wave.get("state") not in ("done", "cancelled", "overruled"):
            await sleep(0.1)
            asked = now()
            status, reply = await c.ask("GET", url)
            self.finding(25, status != 404, f"the registry has forgotten wave {wave['id']}")
            wave, running_at = reply if status == 200 else wave, asked if reply.get("state") == "running" else running_at
            if wave["state"] == "paused":
                await c.ask("POST", f"{url}/resume")
            calm = now() - max(began, self.calm_since)
            stuck = calm > STUCK_SECONDS
            if stuck or (calm > 60 and not late):
                pending, late = (await c.ask("GET", f"/v1/streams?wave={wave['id']}&limit=2"))[1], True
                self.finding(40, False, f"a wave {f'is stuck, {STUCK_SECONDS} s after the last fault' if stuck else 'did not end in 60 s without a fault'}: {wave} {pending}")
            if stuck or status == 404 or (upsets != self.upsets and (onto or factor == 5)):
                await c.ask("POST", f"{url}/cancel", seconds=200)
                return False
        if wave["state"] != "done":
            return False
        self.finding(40, True)
        streams = [s for s in self.load.streams.get(group, []) if self.load.created.get(s, now()) < running_at and s not in self.load.gone]
        streams = self.load.random.sample(streams, min(len(streams), MAX_DESCRIBED))
        records = await gather(*(self.load.describe(s) for s in streams))
        latest = [w["id"] for w in (await c.ask("GET", "/v1/waves"))[1].get("waves", []) if w["prefix"] == f"{group}/"][-1:]
        if latest != [wave["id"]]:  # a request that had ended "unknown" came late
            return False
        for stream, record in zip(streams, records):
            if record and stream not in self.load.gone:
                misplaced = onto and upsets == self.upsets and not self.repairing and not set(record["nodes"][:factor]) <= set(names)
                if record["factor"] != factor or misplaced:
                    if (await self.load.read(stream, 0, 1, via="java"))["r"] not in ("deleted", "lost"):
                        c.record(t="left out", stream=stream, t0=running_at, t1=now(), text=f"wave {wave['id']} to factor {factor} {names} is done, but {stream} is {record}")
                else:
                    self.finding(41, True)
        self.reached[group] = factor
        return True

    calm_since = float("inf")

    @contextlib.asynccontextmanager
    async def all_at_three(self):
        """Before a disk is taken away: every stream has three copies, so none may be lost. Waves go on moving them."""
        self.only_three, self.load.creating = True, False
        await self.c.command("settings", "--default-factor", 3)

        async def there():
            by_factor = (await self.c.status())["streams"].get("by_factor", {"1": 1})
            if all(self.goals[group][0] == 3 for group in self.load.MOVING):
                return by_factor["1"] + by_factor["2"] == 0
        await gather(self.wave("own", 3), self.wave("keep", 3))
        if not await self.c.until(there, 90, 0.2):
            self.only_three, self.load.creating = False, True
            raise SetUpFailed("the streams did not all reach factor 3")
        try:
            yield
        finally:
            await self.settle()
            await self.c.command("settings", "--default-factor", 1)
            self.only_three, self.load.creating = False, True

    async def watch_status(self):
        """The cluster is never healthy while a process has been dead or frozen for longer than the documents' five seconds and a heartbeat."""
        while self.waving:
            await sleep(0.3)
            node, began = self.load.random.choice(self.c.present() or self.c.nodes), now()
            still = {server: server.still_since for server in self.c.servers if server.still_since and began - server.still_since > 8}
            status, reply = await node.http("GET", "/v1/cluster", timeout=12)
            listed = reply["nodes"] if status == 200 else []
            retired = {n["name"] for n in listed} - {n["name"] for n in listed if n["state"] != "retired"}  # no longer of the cluster
            if still := [server for server, since in still.items() if server.still_since == since and server.name not in retired]:
                self.finding((45, 72), status != 200 or not reply["healthy"], f"the cluster is called healthy though {still} has been dead or frozen for over 8 s")

    # Between episodes

    async def mend(self):
        """Ends every fault, and says whether all servers then serve."""
        c = self.c
        await c.heal()
        for server in c.servers:
            if any(server.control[:32]):
                server.set(clock_seconds=0, flush_millis=0, flush_stalls=0, flush_fails=0)
            if server.running and server.absence:
                server.signal("CONT")
                server.leave()

        async def back(server):
            for _ in range(3):
                if not server.running:
                    self.finding(27, server.may_exit, f"{server} stopped by itself, with {server.child.returncode}: {server.last_words()}")
                    server.start()
                if await server.serving(90):
                    return self.finding(31, True)
                if server.running:
                    break
            return self.finding(31, False, f"{server} does not serve again: {server.last_words()}")
        self.calm_since = min(self.calm_since, now())
        return all(await gather(*map(back, c.servers)))

    async def until_ready(self, seconds=60):
        """For a cluster that cannot be healthy, since a restore has broken off."""
        return all(await gather(*(self.c.until(lambda node=node: is_ready(node), seconds) for node in self.c.nodes)))

    async def settle(self):
        c = self.c
        if not await self.mend():
            return False
        if not self.finding(31, await c.until(c.healthy, 90, 0.1), f"the cluster is not healthy 90 s after the fault: {summary(await c.status())}"):
            if not self.finding(31, await c.until(c.healthy, STUCK_SECONDS - 90, 0.1), f"the cluster stays unhealthy, {STUCK_SECONDS} s after the fault: {summary(await c.status())}"):
                return False
        for node in c.nodes:
            self.finding(118, await c.until(lambda: is_ready(node), 30), f"{node} is not ready 30 s after the cluster was healthy")
            if listed := await c.listed(node):
                self.finding(27, listed["id"] == self.ids[node] or node in self.id_may_change, f"{node} lost its id, though its disk was sound")
                self.upsets += listed["id"] != self.ids[node]
                self.ids[node] = listed["id"]
            for name in os.listdir(node.data):
                if name.startswith("set-aside"):
                    shutil.rmtree(f"{node.data}/{name}")
        self.id_may_change.clear()
        return True

    # What episodes are made of

    @contextlib.asynccontextmanager
    async def quietly(self):
        """The mixed load rests, so that what the episode does to the processors is not held against the nodes."""
        rates, self.load.rate, self.load.hot_rate = (self.load.rate, self.load.hot_rate), 0, 0
        try:
            yield
        finally:
            self.load.rate, self.load.hot_rate = rates

    @contextlib.asynccontextmanager
    async def aside(self, nodes=3, members=1, secure=False, heap_mib=600, java_options="", release=None, clients=Load):
        """The operator of a second, small cluster, for what the first is too large for or would not survive."""
        self.serial += 1
        os.makedirs(directory := f"{self.c.dir}/{self.name}-{self.serial}")
        c = Cluster(directory, self.c.port, nodes, members, beside=self.c)
        c.java_options += f" {java_options}"
        c.release, c.newest = release or c.release, not release
        for node in c.nodes:
            node.heap_mib = heap_mib
        async with self.quietly():
            if secure:
                await c.secure()
            try:
                await c.up()
                async with task_scope():  # or they would ask the next cluster at these addresses
                    yield Operator(c, clients(c, self.random, 0, 0), self.random)
            finally:
                for server in c.servers:
                    server.arrive()
                await c.down()
                c.file.close()

    def served_or_forced(self, promise, served, text, **circumstances):
        """A wait breaks the promise, unless waits.py finds it forced."""
        if served:
            self.finding(promise, True)
        else:
            (self.c.beside or self.c).record(t="wait", promise=promise, text=text, circumstances=circumstances, t0=now())

    async def vouch(self, promise, *words, advised=False, **circumstances):
        """Says that no disk has been restored, which the episode must know to be true."""
        self.served_or_forced(promise, False, "it held only after a vouch", **circumstances)
        if advised:
            self.finding(promise, "cluster vouch" in (await self.c.status()).get("vouch_advice", ""), "streams wait for a vouch, and the status does not name the command")
        code, lines = await self.c.command("cluster", "vouch", *words)
        self.finding(promise, code == 0, f"the vouch was not taken: {lines}")

    async def vouch_for_members(self, *members, **circumstances):
        async def advised():
            return all(["cluster vouch" in (await member.http("GET", "/healthz"))[1].get("obstacle", "") for member in members])
        self.finding(30, await self.c.until(advised, 60), f"{members} rebooted beside a dead member, and do not name the command that ends their wait")
        await self.vouch(30, "--registry", self.c.addresses(self.c.members), **circumstances)

    async def leader_of(self, stream):
        replicas = (await self.c.ask("GET", path(stream, "/replicas")))[1].get("replicas", [])
        return next((self.c.named[r["node"]] for r in replicas if r["role"] == "leader"), None)

    @contextlib.contextmanager
    def must_serve(self, promise, *down, streams=None):
        """Meanwhile the steady streams have a majority, and must serve through any node but those that are down. Yields a way to mark a further change."""
        changes = [now()]
        yield lambda: changes.append(now())
        self.c.record(t="window", name=self.name, promise=promise, t0=changes[0], t1=now(), changes=changes, down=[s.name for s in down], streams=self.steady if streams is None else streams)

    async def minority(self, harm, node=None, promise=28):
        """One node is harmed, and mended. Streams in mid-move must serve too, unless their present quorum needs that node."""
        node, all_three = node or self.node(), self.random.random() < 0.5
        async with self.all_at_three() if all_three else contextlib.nullcontext():
            with self.must_serve(promise, node, streams=self.steady + self.moving() * all_three) as change:
                with self.must_serve(promise, node, streams=(spared := [])):
                    await harm(node)
                    await sleep(1.5)
                    records = await gather(*map(self.load.describe, moving := [] if all_three else self.moving()))
                    spared += [s for s, r in zip(moving, records) if r and (r["factor"] > 2 or node.name not in r["nodes"][:r["factor"]])]
                    await sleep(self.random.choice((4, 6, 8, 13)))
                    records = await gather(*map(self.load.describe, spared))
                    spared[:] = [s for s, r in zip(spared, records) if r and (r["factor"] > 2 or node.name not in r["nodes"][:r["factor"]])]
                change()
                await self.settle()

    def moving(self):
        """The streams that exist and that waves are moving, but for those whose retention changes."""
        return [s for group in ("wave0", "wave1", "hot") for s in self.load.streams[group] if s in self.load.created]

    def node(self):
        return self.random.choice(self.c.nodes)

    def others(self, *these, among=None):
        return [server for server in among or self.c.nodes if server not in these]

    async def quorum(self, stream=None):
        record = await self.load.describe(stream or self.random.choice(self.steady[:4]), 10)
        if not record:
            raise SetUpFailed("no record")
        return [self.c.named[name] for name in record["nodes"][:record["factor"]]]

    async def placed(self, streams=None):
        streams = streams or self.steady
        return dict(zip(streams, await gather(*map(self.quorum, streams))))

    async def without_both(self, a, b):
        """The steady streams that have a majority without these two nodes."""
        return [stream for stream, quorum in (await self.placed()).items() if not {a, b} <= set(quorum)]

    async def own_stream(self, factor, onto=(), recorded=True):
        """A stream that only the episode uses."""
        self.serial += 1
        group = f"own/{self.serial}"
        await (self.load.insist(self.load.new(f"{group}/s")) if recorded else self.post(f"{group}/s", "base", id=str(uuid.uuid4())))
        if not await self.c.until(lambda: self.wave(group, factor, onto), 20):  # a node that has just started may be slow to take the order
            raise SetUpFailed("a wave did not end")
        return f"{group}/s"

    async def post(self, stream, data, seconds=20, via=None, **more):
        began = now()
        answer = await self.c.ask("POST", path(stream, "/events"), {"events": [{"data": data} | more]}, seconds, via)
        self.slowest_post_seconds = max(self.slowest_post_seconds, now() - began)
        return answer

    async def get(self, stream, seconds=20):
        reply = (await self.c.ask("GET", path(stream, "/events"), seconds=seconds))[1]
        return [event["data"] for event in reply["events"]] if "events" in reply else reply.get("error")

    async def registry_works(self, promise, seconds, what, via=None):
        stream, began = self.load.fresh("wave0"), now()
        while (result := (await self.load.send(self.load.new(stream), self.random.choice(via or self.c.present()).name))["r"]) != "ok" and now() - began < seconds:
            await sleep(0.1)
        return self.finding(promise, result == "ok", f"no stream could be created for {seconds} s {what}")

    async def restart(self, *servers):
        for server in servers:
            server.start()
        return all(await gather(*(server.serving() for server in servers)))

    async def new_id(self, node, what):
        self.id_may_change.add(node)
        self.upsets += 1
        for _ in range(20):  # it exits for as long as one of its streams lacks a proven majority without it
            node.start()
            node.may_exit = True
            if await node.serving():
                node.may_exit = False
                return self.finding(24, (await self.c.listed(node)).get("id") != self.ids[node], f"{node} serves under its old id on {what}")

    def step_clock(self, server):
        server.set(clock_seconds=self.random.choice((-86400, -3600, -40, 40, 3600, 86400)))


async def is_ready(server):
    return (await server.http("GET", "/readyz"))[0] == 200


def summary(status):
    return {"streams": status["streams"], "nodes": {n["name"]: (n["state"], n["readiness"]) for n in status["nodes"] if n["state"] != "retired"},
            "registry": {m["name"]: m["up"] for m in status["registry"]}, **({"error": status["error"]} if "error" in status else {})}


# One node

@episode
async def calm(o):
    with o.must_serve(28):
        await sleep(8)


@episode
async def kill_node(o):
    await o.minority(lambda node: node.stop(o.random.choice(("KILL", "KILL", "TERM"))))


@episode
async def machine_dies(o):
    """It closes no connection."""
    async def vanish(node):
        await o.c.cut([node], o.others(node, among=[*o.c.servers, o.c.java_host]))
        await node.stop()
    await o.minority(vanish)


@episode
async def pause_node(o):
    async def pause(node):
        node.signal("STOP")
    await o.minority(pause)


@episode
async def isolate_node(o):
    """From some or all of its peers, the registry and the Java client. HTTP can still ask it."""
    c = o.c
    await o.minority(lambda node: c.cut([node], o.others(node) + o.random.choice(([], c.members, [c.java_host], [*c.members, c.java_host])),
                                        o.random.choice(("drop", "drop", "meta l4proto tcp reject with tcp reset"))))


@episode
async def cut_one_link(o):
    a, b = o.random.sample(await o.quorum(), 2)
    with o.must_serve(28, a, b) as change:
        await o.c.cut([a], [b])
        await sleep(8)
        change()
        await o.settle()


@episode
async def one_way(o):
    """A node can make connections but takes none, or the other way round."""
    c = o.c

    async def harm(node):
        servers, side = ", ".join(s.ip for s in o.others(node, among=[*c.servers, c.java_host])), o.random.choice(("dport", "sport"))
        c.say(f"{node} loses packets with {side} {c.port}")
        await node.filter(f"ip saddr {{ {servers} }} tcp {side} {c.port} drop")
    await o.minority(harm)


@episode
async def lossy_node(o):
    async def harm(node):
        rule = o.random.choice(("numgen random mod 100 < 10", "numgen random mod 100 < 30", "meta length > 1000"))
        o.c.say(f"{node} loses packets: {rule}")
        await node.filter(f"ip saddr != 10.203.0.1 {rule} drop")
    await o.minority(harm)


@episode
async def slow_disk(o):
    async def harm(node):
        node.set(**o.random.choice(({"flush_millis": 300}, {"flush_millis": 900}, {"flush_stalls": 1})))
    await o.minority(harm)


@episode
async def client_loses_node(o):
    with o.must_serve(28), o.must_serve(115):
        await o.c.cut([o.node()], [o.c.java_host])
        await sleep(o.random.uniform(4, 16))


@episode
async def node_loses_registry(o):
    """It stays up while a peer relays for it, and its streams serve either way."""
    c, node = o.c, o.node()
    for harm, state in ((lambda: c.cut([node], c.members), "up"), (lambda: c.hide_from_registry([node]), "down")):
        with o.must_serve(29):
            await harm()
            await sleep(8)
        shown = [n["state"] for n in (await c.status())["nodes"] if n["name"] == node.name][-1]
        o.finding((49, 116), shown == state, f"{node}, cut from the registry, is {shown} and not {state}")
        await o.settle()
        node = o.random.choice(o.others(node))


@episode
async def quiet_tail(o):
    """Events are committed without one member, and without the tails' hearing. Then the leader dies, and nobody touches those streams again."""
    c, placed = o.c, await o.placed(o.load.streams["quiet"])
    leader, second, _ = o.random.choice(list(placed.values()))
    streams = [s for s, quorum in placed.items() if quorum[0] is leader]
    await c.cut([leader], [second, c.java_host])
    await gather(*(o.load.send(o.load.new(s), leader.name) for s in streams))
    await leader.stop()  # the cut stays, or its kernel would send what it still holds
    with o.must_serve(28, leader):
        await sleep(14)


# Several nodes

@episode
async def split(o):
    for _ in range(o.random.randint(1, 3)):
        hosts = o.random.sample([*o.c.servers, o.c.java_host], len(o.c.servers) + 1)
        size, bridge = o.random.randint(2, len(hosts) // 2), o.random.randint(0, 1)
        await o.c.cut(hosts[:size], hosts[size + bridge:])
        await sleep(o.random.uniform(2, 13))
        await o.c.heal()


@episode
async def kill_everything(o):
    await gather(*(server.stop() for server in o.c.servers))
    await sleep(1)


@episode
async def power_loss(o):
    """What was written and not flushed is taken back. Flushes are slow beforehand, so that there is some."""
    servers = o.random.choice((o.c.servers, o.c.servers, await o.quorum(), o.c.members))
    for server in servers:
        server.set(undo=1, flush_millis=o.random.choice((2, 10, 40)))
    await sleep(o.random.uniform(1.5, 3))
    await gather(*(server.stop() for server in servers))
    if o.random.random() < 0.5:  # that was only a kill; the power goes while they recover, or just after
        for server in servers:
            server.start()
        await sleep(o.random.uniform(2, 10))
        await gather(*(server.stop() for server in servers))
    lost = {server: server.lose_unflushed_writes(o.random) for server in servers}
    o.c.say(f"writes lost: {lost}")
    o.c.trial(2)


@episode
async def stalled_flush(o):
    """Nothing may be acknowledged while no majority can flush."""
    stream = await o.own_stream(o.random.choice((1, 2, 3, 3, 5)))
    quorum = await o.quorum(stream)
    stalled = o.random.sample(quorum, (len(quorum) + 1) // 2)
    for node in stalled:
        node.set(flush_stalls=1)
    await sleep(0.05)
    deadline = now() + 5
    while now() < deadline:
        entry = await o.load.send(o.load.new(stream), o.node().name)
        o.finding(2, entry["r"] != "ok", f"{stream} on {quorum} acknowledged an append while {stalled} could not flush")
        await sleep(0.05)


@episode
async def storm(o):
    c, deadline = o.c, now() + 20
    while now() < deadline:
        server, dice = o.random.choice(c.servers), o.random.random()
        if not server.running:
            o.finding(27, server.may_exit, f"{server} stopped by itself: {server.last_words()}")
            server.start()
            o.load.spawn(server.serving(3))
        elif dice < 0.25:
            await server.stop()
        elif dice < 0.45:
            server.signal("STOP")
            await sleep(o.random.uniform(0.1, 2))
            server.signal("CONT")
            server.leave()
            o.load.spawn(server.serving(3))
        elif dice < 0.7:
            await c.cut([server], o.random.sample(o.others(server, among=[*c.servers, c.java_host]), o.random.randint(1, 7)))
        elif dice < 0.8:
            server.set(flush_millis=o.random.choice((0, 30, 200)))
        else:
            await c.heal()
        await sleep(o.random.uniform(0, 1.2))


@episode
async def flapping(o):
    """Leaders are deposed again and again, too quickly for any to settle."""
    for _ in range(12):
        node = o.node()
        await o.c.cut([node], o.random.sample(o.others(node), o.random.randint(2, 4)), o.random.choice(("drop", "meta l4proto tcp reject with tcp reset")))
        await sleep(o.random.uniform(0.3, 1.5))
        if o.random.random() < 0.7:
            await o.c.heal()


@episode
async def repair_then_fault(o):
    """A node is dead past the grace period. As soon as nothing is listed as degraded, a second fails."""
    c, dead = o.c, o.node()
    async with o.all_at_three():
        await c.command("settings", "--grace-seconds", 5)
        o.repairing, o.onto_allowed = True, False
        await dead.stop()
        o.upsets += 1

        async def repaired():
            status = await c.status()
            return any(n["name"] == dead.name and n["state"] == "down" for n in status["nodes"]) and status["streams"]["degraded"] + status["streams"]["waiting"] == 0
        if o.finding(32, await c.until(repaired, 90), f"90 s after {dead} died, streams are not repaired: {summary(await c.status())}"):
            second = o.random.choice(o.others(dead))
            with o.must_serve(32, dead, second):
                await second.stop()
                await sleep(5)
        await o.settle()
        await c.command("settings", "--grace-seconds", 60)
        o.upsets += 1
        o.repairing = False
        await rebalance(o)


async def rebalance(o):
    async def started():
        return (await o.c.command("rebalance", "--watch"))[0] == 0
    o.onto_allowed = False
    o.finding(40, await o.c.until(started, 90, 1), "a rebalance did not end in 90 s")
    o.onto_allowed = True


async def crash_beside(o, seconds, promise):
    dead, crashed = o.random.sample(await o.quorum(), 2)
    spared = await o.without_both(dead, crashed)
    await dead.stop()
    died = now()
    await sleep(seconds)
    await crashed.stop()
    apart = now() - died
    await o.restart(crashed)
    if o.c.rebooting and seconds < 10:
        with o.must_serve(promise, dead, crashed, streams=spared):
            await sleep(6)
        await o.vouch(promise, advised=True, factor=3, member_dead=True, rebooted_after_seconds=apart)
    with o.must_serve(promise, dead):
        await sleep(8)


@episode
async def crash_beside_long_dead_peer(o):
    await crash_beside(o, 18, 33)


@carve_out
async def crash_beside_dead_peer(o):
    await crash_beside(o, 1, 28)


# The registry

@episode
async def registry_down(o):
    """And then a node fails too."""
    c, node = o.c, o.node()
    with o.must_serve(29, streams=o.steady + o.moving()):
        if o.random.random() < 0.5:
            await gather(*(member.stop() for member in c.members))
        else:
            await c.cut(c.members, c.nodes)
        await sleep(7)
    with o.must_serve(29, node):
        await (node.stop() if o.random.random() < 0.5 else c.cut([node], [*o.others(node), c.java_host]))
        await sleep(8)


async def harm_registry_leader(o, *ways):
    c, leader, how = o.c, await o.c.registry_leader(), o.random.choice(ways)
    rest = o.others(leader, among=c.members)
    members = "{ " + ", ".join(member.ip for member in rest) + " }"
    c.say(f"the registry's leader {leader} is {how}")
    with o.must_serve(29):
        await {"cut from both other members": lambda: c.cut([leader], rest), "cut from one member": lambda: c.cut([leader], rest[:1]),
               "cut from the nodes": lambda: c.cut([leader], c.nodes), "losing 30% of packets": lambda: leader.filter("numgen random mod 100 < 30 drop"),
               "taking no connections from members": lambda: leader.filter(f"ip saddr {members} tcp dport {c.port} drop"),
               "making no connections": lambda: leader.filter(f"tcp sport {c.port} drop"), "unable to flush": lambda: sleep(0, leader.set(flush_stalls=1)),
               "frozen": lambda: sleep(0, leader.signal("STOP")), "killed": leader.stop}[how]()
        for _ in range(o.random.choice((1, 3))):
            if not (await gather(o.registry_works((30, 71), 20, f"while two registry members were sound and reachable, and the leader was {how}"), sleep(5)))[0]:
                break


@episode
async def registry_leader_fails(o):
    await harm_registry_leader(o, "frozen", "killed")


@episode
async def registry_leader_disk_stalls(o):
    await harm_registry_leader(o, "unable to flush")


@episode
async def registry_cannot_commit(o):
    """The flushes of two members stall, and then a node dies. No status may go on saying that all is well."""
    for member in o.random.sample(o.c.members, 2):
        member.set(flush_stalls=1)
    node = o.node()
    with o.must_serve(29, node) as change:
        await sleep(2)
        change()
        await node.stop()
        await sleep(12)


@episode
async def registry_leader_loses_nodes(o):
    await harm_registry_leader(o, "cut from the nodes")


@episode
async def registry_partition(o):
    """Between the members. Nodes can still reach them all."""
    await harm_registry_leader(o, "cut from both other members", "cut from one member", "losing 30% of packets", "taking no connections from members", "making no connections")


@episode
async def registry_musical_chairs(o):
    """One member after another is cut off, for long enough to be suspended or not quite."""
    c = o.c
    with o.must_serve(29):
        for member in o.random.sample(c.members, 3):
            await c.cut([member], o.others(member, among=c.members))
            await sleep(o.random.choice((2, 9.5, 10.5, 12)))
            await c.heal()
            await sleep(o.random.choice((0, 0, 1)))
        await o.registry_works(30, 20, "after the registry's network was whole again")


@episode
async def registry_disk(o):
    """A member returns on an old or empty disk while a second lags, and the only one that knows everything is cut off."""
    c, leader = o.c, await o.c.registry_leader()
    harmed, lagging = o.random.sample(o.others(leader, among=c.members), 2)
    copy = await harmed.copy_disk() if o.random.random() < 0.6 else None
    with o.must_serve(29):
        await c.cut([lagging], [leader, harmed])
        await sleep(4)
        await harmed.stop()
        await c.heal()
        await c.cut([leader], [lagging, harmed, *c.nodes])
        shutil.rmtree(await harmed.swap_disk(copy))
        harmed.start()
        await sleep(8)
    o.c.trial(25)


@episode
async def registry_follower_disk_stalls(o):
    """If all members are then listed as up, another is stopped."""
    c = o.c
    stalled, other = o.others(await c.registry_leader(), among=c.members)
    stalled.set(flush_stalls=1)
    await sleep(8)
    if (members := (await c.status())["registry"]) and all(member["up"] for member in members):
        await other.stop("TERM")
        await o.registry_works(47, 12, f"after {other} was stopped, though all members had been listed as up while {stalled} could not flush")
    else:
        o.c.trial(47)


@episode
async def registry_rolling_restart(o):
    c = o.c

    async def all_up():
        members = (await c.status())["registry"]
        return members and all(member["up"] for member in members)
    for member in o.random.sample(c.members, 3):
        if not o.finding(47, await c.until(all_up, 60, 0.005), "the registry's members were not all up within 60 s"):
            return
        await member.stop(o.random.choice(("KILL", "TERM")))
        await o.registry_works(47, 8, f"after {member} was stopped, though all members had been listed as up")
        if o.random.random() < 0.4:
            shutil.rmtree(await member.swap_disk())
        member.start()


@carve_out
async def registry_crash_beside_dead_member(o):
    dead, crashed = o.random.sample(o.c.members, 2)
    await dead.stop()
    died = now()
    await sleep(1)
    await crashed.stop()
    crashed.start()
    if o.c.rebooting:
        await o.vouch_for_members(crashed, member_dead=True, rebooted_after_seconds=now() - died)
    await o.registry_works(30 if o.c.rebooting else (30, 66), 25, f"while two of three registry members ran on sound disks ({crashed} had restarted 1 s after {dead} died)")


# Disks

@episode
async def empty_disk(o):
    async with o.all_at_three():
        node = o.node()
        with o.must_serve(28, node):
            await node.stop()
            shutil.rmtree(await node.swap_disk())
            await o.new_id(node, "an empty disk")


@episode
async def old_disk(o):
    """Put back by a moment or by seconds. One peer lags, and the other, which knows what the disk forgot, is cut off when it returns."""
    c = o.c
    async with o.all_at_three():
        node, lagging, knowing = o.random.sample(await o.quorum(), 3)
        unseen = o.random.random() < 0.5
        await c.cut([lagging], [node, knowing])
        await sleep(1.5)
        if unseen:
            await c.hide_from_registry([node])
        copy = await node.copy_disk()
        await sleep(o.random.choice((0.2, 1.5)) if unseen else 3)
        await node.stop()
        shutil.rmtree(await node.swap_disk(copy))
        await c.heal()
        await c.cut([knowing], o.others(knowing))
        o.id_may_change.add(node)
        o.upsets += 1
        node.start()
        node.may_exit = True
        await node.serving(15)
        await sleep(4)
        await c.heal()
        if not node.running:
            await o.new_id(node, "an old disk")
        o.c.trial(24)


@episode
async def full_disk(o):
    server = o.random.choice(o.c.nodes * 2 + o.c.members)
    with o.must_serve(28, server):
        server.may_exit = True
        server.leave()
        if o.random.random() < 0.5:
            server.set(flush_fails=1)
        else:
            used = shutil.disk_usage(server.disk).used
            o.c.say(f"{server}'s disk is full")
            await sh("mount", "-o", f"remount,size={used + (2 << 20)}", server.disk)
        stopped = await server.exited(25)
        await sh("mount", "-o", "remount,size=3g", server.disk)
    if stopped and server.kind == "node":
        o.finding(27, server.child.returncode == 70 and "Stopping" in server.last_words(), f"on a failed disk {server} exited with {server.child.returncode}: {server.last_words()}")
    elif not stopped:
        o.finding(27, server.kind != "node" or not any(server.control[:32]), f"{server} ran on for 25 s though every flush failed")


@episode
async def damaged_disk(o):
    async with o.all_at_three():
        node = o.node()
        await node.stop(o.random.choice(("KILL", "TERM")))
        files = [f"{node.data}/node/{name}" for name in sorted(os.listdir(f"{node.data}/node")) if name.startswith("history")]
        for name in o.random.sample(files, min(len(files), 3)):
            with open(name, "r+b") as file:
                for _ in range(5):
                    at = o.random.randrange(max(1, os.path.getsize(name) // 2))
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 4]), at)
        o.id_may_change.add(node)
        o.upsets += 1
        o.c.trial(36)


@episode
async def unmounted_volume(o):
    """A node that holds streams at factor 1 starts on an empty directory. It must exit and change nothing. Then the disk is given up, and salvaged."""
    c, node = o.c, o.node()
    async with o.all_at_three():
        stream = await o.own_stream(1, [node])
        for _ in range(5):
            await o.load.insist(o.load.new(stream))
        await node.stop()
        true_disk = await node.swap_disk()
        node.start()
        node.may_exit = True
        if not o.finding(26, await node.exited(40), f"{node} did not exit on an empty directory, though {stream} needs its disk"):
            return
        o.finding(26, (await c.listed(node)).get("id") == o.ids[node], f"a start on an empty directory retired {node}")
        o.id_may_change.add(node)
        o.upsets += 1
        began = now()
        for _ in range(10):
            node.start("--replace-lost-disk")
            if await node.serving():
                break
        listed = [line["stream"] for line in (await c.command("stream", "list", "--lost"))[1] if isinstance(line, dict)]
        o.finding(46, listed == [stream], f"{stream} alone is lost, but the list says {listed}")
        o.finding(26, (answer := (await o.load.read(stream, 0, 5, via="java"))["r"]) == "lost", f"{stream} has lost its only disk, and answers '{answer}'")
        await c.command("stream", "recover", "--all", "--from-dir", f"{true_disk}/node")
        o.finding(48, (await o.load.read(stream, 0, 5, via="java"))["r"] == "lost", f"{stream} was recovered without --accept-data-loss")
        code, lines = await c.command("stream", "recover", "--all", "--from-dir", f"{true_disk}/node", "--accept-data-loss")
        await c.command("stream", "confirm-reset", "--all")
        c.record(t="loss", streams=[stream], t0=began, t1=now())
        page = await o.load.read(stream, 0, 1000, via="java")
        o.finding(48, code == 0 and len(page.get("ev", [])) == o.load.end[stream], f"{stream} did not come back whole from its true disk: {lines} {page}")
        await o.load.read_back(stream)
        shutil.rmtree(true_disk)


@carve_out
async def old_disk_at_factor_1(o):
    c, node = o.c, o.node()
    async with o.all_at_three():
        stream = await o.own_stream(1, [node], recorded=False)
        await c.hide_from_registry([node])
        await sleep(0.7)
        copy = await node.copy_disk()
        status, _ = await o.post(stream, "acknowledged", via=[node])
        await node.stop()
        true_disk = await node.swap_disk(copy)
        await c.heal()
        node.start()
        node.may_exit = True
        if await node.serving():
            events = await o.get(stream)
            o.finding((24, 63), status != 200 or events != ["base"], f"{stream} acknowledged its second event, {node} came back on an older disk, and the stream now reads {events}")
            shutil.rmtree(true_disk)
        else:
            if status == 200:
                said = "".join(open(node.log, errors="replace").readlines()[-10:])
                o.finding((24, 63), "is old" in said, f"{node} did not serve on an older disk, but did not call it old: {node.last_words()}")
            shutil.rmtree(await node.swap_disk(true_disk))


# Clocks

@episode
async def clock_steps(o):
    """Nodes' clocks stay within 30 s of each other, and the registry's go far out. Then a node fails."""
    for member in o.c.members:
        o.step_clock(member)
    for _ in range(2):
        for node in o.c.nodes:
            node.set(clock_seconds=o.random.randint(-14, 14))
        await sleep(2)
    await gather(*(server.stop() for server in (o.node(), await o.c.registry_leader())))
    await sleep(4)


@carve_out
async def wrong_clock_retry(o):
    stream = await o.own_stream(3, recorded=False)
    leader, *rest = await o.quorum(stream)
    event = {"id": f"00000000-0000-0000-0000-{o.serial:012}"}
    was_sending, o.load.rate = o.load.rate, 0  # the other streams' retries would only say the same
    await sleep(2)
    for node in rest:  # each boots with its clock wrong
        await node.stop("TERM")
        node.set(clock_seconds=300)
        await o.restart(node)
        await o.c.until(o.c.healthy, 30)
    first = await o.post(stream, "once", **event)
    await sleep(1)
    await o.post(stream, "next")
    await sleep(20)
    await leader.stop()
    again = await o.post(stream, "once", **event)
    o.finding(8, again[0] != 200 or again == first, f"a retry after 20 s, across a failover to a node whose clock is 5 minutes fast, got {again[1]} after {first[1]}: {await o.get(stream)}")
    await o.settle()
    o.load.recent.clear()
    o.load.rate = was_sending


@carve_out
async def wrong_clock_age(o):
    stream = await o.own_stream(1, recorded=False)
    [owner] = await o.quorum(stream)
    await o.c.ask("PUT", path(stream, "/retention"), {"max_age_seconds": 20})
    await o.post(stream, "young")
    owner.set(clock_seconds=25)
    early = await o.get(stream)
    owner.set(clock_seconds=0)
    o.finding((51, 80), "young" in early, f"an event with 20 s to live was hidden at once by a clock 25 s fast: {early}")
    o.finding((50, 80), "young" in early or "young" not in await o.get(stream), "an event that had expired was shown again once the clock was right")


# Statuses, acted on at once

@episode
async def safe_to_restart(o):
    """Asked while a peer returns from a fault. The node goes as soon as the answer is yes."""
    c = o.c
    peer, node = o.random.sample(await o.quorum(), 2)
    how = o.random.choice(("kill", "pause", "cut", "link", "disk"))
    await {"kill": peer.stop, "disk": lambda: sleep(0, peer.set(flush_stalls=1)), "pause": lambda: sleep(0, peer.signal("STOP")), "cut": lambda: c.cut([peer], o.others(peer)),
           "link": lambda: c.cut([peer], o.random.sample(o.others(peer, node), 2))}[how]()

    async def mend():
        await sleep(o.random.uniform(2, 6))
        await c.heal()
        peer.set(flush_stalls=0)
        peer.signal("CONT") if peer.running else await o.restart(peer)

    async def safe():
        return (await c.command("node", "safe-to-restart", node, "--allow-unreplicated"))[0] == 0
    mending = asyncio.ensure_future(mend())
    if o.finding(44, await c.until(safe, 90), f"{node} was not safe to restart 90 s after a fault of {peer}"):
        with o.must_serve(44, node, *([] if mending.done() else [peer])):
            await node.stop()
            await sleep(6)
    await mending


@episode
async def fault_when_healthy(o):
    c = o.c
    crashed = o.random.choice((c.nodes, await o.quorum(), (await o.quorum())[:2]))
    await gather(*(node.stop() for node in crashed))
    await o.restart(*crashed)
    if await c.until(c.healthy, 90, 0.005):
        node = o.random.choice(crashed)
        with o.must_serve(45, node):
            await node.stop()
            await sleep(6)


@episode
async def waiting_streams(o):
    c, placed = o.c, await o.placed()
    a, b = o.random.sample(await o.quorum(), 2)
    harms = {"killed": lambda n: n.stop(), "frozen": lambda n: sleep(0, n.signal("STOP")), "cut from its peers": lambda n: c.cut([n], o.others(n)),
             "unable to flush": lambda n: sleep(0, n.set(flush_stalls=1)), "cut from the registry": lambda n: c.cut([n], c.members),
             "taking no connections": lambda n: n.filter(f"tcp dport {c.port} ip saddr != 10.203.0.0/30 drop")}
    how = [o.random.choice(list(harms)), o.random.choice(list(harms))]
    await harms[how[0]](a)
    await harms[how[1]](b)
    await sleep(6.3)
    counted = (await c.status())["streams"].get("waiting", 0)
    listed = {line["stream"] for line in (await c.command("stream", "list", "--waiting"))[1] if isinstance(line, dict)}
    reads = await gather(*(o.load.read(stream, None, 1, True, "java") for stream in placed))
    for stream, read in zip(placed, reads):
        o.finding(46, (stream in listed) == (read["r"] != "ok"), f"with {a} {how[0]} and {b} {how[1]}, {stream} on {placed[stream]} is {'' if stream in listed else 'not '}listed as waiting, and a read got '{read['r']}'")
    o.finding(46, counted >= sum(read["r"] != "ok" for read in reads), f"with {a} {how[0]} and {b} {how[1]}, only {counted} streams are counted as waiting")


@episode
async def drain(o):
    """With a crash of another node in its midst. The node's disk is destroyed as soon as the drain is done."""
    c, node = o.c, o.node()
    o.onto_allowed, o.only_three = False, False
    o.upsets += 1

    async def crash():
        other = o.random.choice(o.others(node))
        await sleep(o.random.uniform(1, 2.5))
        await other.stop()
        await o.restart(other)

    async def keep_cancelling():  # a wave to factor 5 is out of reach meanwhile
        while True:
            await sleep(2)
            o.upsets += 1

    async def back_at_three(group):  # a drain is refused while a stream has, or is getting, a copy on every node
        async def done():
            return o.reached[group] == 3
        o.finding(40, await c.until(done, 90), f"no wave took {group}/ to factor 3 in 90 s")
    o.repairing, cancelling = True, asyncio.ensure_future(keep_cancelling())
    async with o.all_at_three():
        await gather(*map(back_at_three, o.load.MOVING))
        (code, lines), _ = await gather(c.command("node", "drain", node, "--watch", seconds=120), crash())
        if o.finding(40, code == 0, f"the drain of {node} did not end in 120 s: {lines[-1:]}"):
            await node.stop()
            streams = [s for streams in o.load.streams.values() for s in streams[:MAX_DESCRIBED] if s in o.load.created]
            for stream, record in zip(streams, await gather(*(o.load.describe(s, 5) for s in streams))):
                o.finding(41, not record or node.name not in record["nodes"], f"the drain of {node} is done, but {stream} is {record}")
            o.finding(41, (await c.command("node", "retire", node))[0] == 0, f"{node} was drained, but cannot be retired")
            shutil.rmtree(await node.swap_disk())
            await o.new_id(node, "an empty disk")
        await o.settle()
        cancelling.cancel()
        o.repairing = False
        await rebalance(o)


# The interface

@episode
async def odd_requests(o):
    node, stream = o.node(), o.load.fresh("own/odd")
    one = {"events": [{"data": 1}]}
    for method, rest, body, status in (("POST", "/events", one | {"expected": 0}, 400), ("POST", "/events?expected_position=5", one, 400), ("GET", "/events?limit=1&limit=2", None, 400),
                                       ("DELETE", "", {"expected_position": 1}, 400), ("POST", "/events", {"events": [{"data": "x" * (1 << 20) + "x"}]}, 413)):
        o.finding(56, (got := (await node.http(method, path(stream, rest), body))[0]) == status, f"{method} {rest} got {got}, not {status}")
    tail = o.load.spawn(o.load.tail(stream, None, 4))
    await sleep(1)
    o.finding(23, await o.load.describe(stream, 2) and (await o.load.read(stream, 0, 1))["r"] == "no_such_stream", f"subscribing did not create {stream} with no events")
    await o.load.insist(o.load.new(stream))
    await tail
