"""What happens to whole machines: reboots, copies, long pauses, new addresses and wrong clocks."""
import glob, os, shutil, uuid
from asyncio import ensure_future, gather, sleep
from cluster import Server, SetUpFailed, now, sh
from episodes import CARVE_OUTS, EPISODES, carve_out, episode, standalone
from load import path
from waits import WAIT_ENDS_SECONDS

ALONE = {"factor": 1, "witnesses_in_reach": False, "registry_in_reach": False}


def with_reboots(name):
    """A process that has only crashed finds proof of its disk in its machine's memory. After a reboot it needs its peers, which is other code."""
    async def play(o):
        o.c.rebooting = True
        await EPISODES[name](o)
    play.__name__ = f"{name}_with_reboots"
    (carve_out if name in CARVE_OUTS else episode)(play)


for first in ("kill_node", "kill_everything", "power_loss", "storm", "old_disk", "old_disk_at_factor_1", "registry_disk", "registry_rolling_restart", "fault_when_healthy",
              "safe_to_restart", "crash_beside_long_dead_peer", "crash_beside_dead_peer", "registry_crash_beside_dead_member"):
    with_reboots(first)


@episode
async def reboots_in_mid_move(o):
    """Owners and targets lose power one after another, while the registry is slow to promote."""
    c = o.c
    c.rebooting = True
    for member in c.members:
        member.set(flush_millis=150)
    for _ in range(5):
        nodes = o.random.sample(c.nodes, o.random.choice((1, 1, 2)))
        for node in nodes:
            node.set(undo=1, flush_millis=o.random.choice((2, 20)))
        await sleep(o.random.uniform(0.5, 2))
        await gather(*(node.stop() for node in nodes))
        for node in nodes:
            node.lose_unflushed_writes(o.random)
            node.set(flush_millis=0)
        await o.restart(*nodes)


async def kept(c, stream):
    status, reply = await c.ask("GET", path(stream, "/retention"))
    if status != 200:
        raise SetUpFailed(f"asking what {stream} keeps got {status}")
    return reply


@episode
async def paused_node_wakes_with_old_requests(o):
    """Their callers have given up and gone on through other nodes."""
    c, stream, node = o.c, await o.own_stream(3, recorded=False), o.node()
    wave = (await c.ask("POST", "/v1/waves", {"prefix": stream, "factor": 5, "cap_bytes_per_second": 1}))[1]
    url = f"/v1/waves/{wave.get('id')}"
    end = (await kept(c, stream))["next_position"]
    node.signal("STOP")
    # It names the end that the stream will have when the node wakes, so only its age can stop it.
    await gather(node.http("DELETE", path(stream, f"?expected_position={end + 1}"), timeout=11), node.http("POST", f"{url}/resume", timeout=11))
    await c.ask("DELETE", path(stream))
    paused = (await c.ask("POST", f"{url}/pause"))[1].get("state") == "paused"
    status, _ = await o.post(stream, "later", id=str(uuid.uuid4()))
    node.signal("CONT")
    await sleep(3)
    o.finding((51, 81), status != 200 or await o.get(stream) == ["later"], f"a deletion that waited 11 s in a paused node took a later event of {stream}")
    o.finding((42, 74, 81), not paused or (await c.ask("GET", url))[1].get("state") != "running", "a request that waited 11 s in a paused node resumed a paused wave")
    await c.ask("POST", f"{url}/cancel")


@episode
async def deletion_is_held_up(o):
    """The network delivers it whole, on an open connection, after the caller has given up and deleted by another way."""
    c, stream, node = o.c, await o.own_stream(3, recorded=False), o.node()
    _, writer = await node.connect()
    await node.filter(f"ip saddr 10.203.0.1 tcp sport {writer.get_extra_info('sockname')[1]} drop")
    before, limits = await kept(c, stream), path(stream, "/retention")
    writer.write(node.request("DELETE", path(stream)) + node.request("DELETE", path(stream, f"?expected_position={before['next_position']}"))
                 + node.request("PUT", limits, {"max_age_seconds": 1}) + node.request("PUT", limits, {"max_age_seconds": 1, "expected_epoch": before["epoch"]}))
    await sleep(11)
    await c.ask("DELETE", path(stream))
    await o.post(stream, "later")
    await c.heal()
    await sleep(5)
    writer.close()
    o.finding(51, await o.get(stream) == ["later"], f"a deletion that the network held for 11 s took an event that was appended to {stream} after its caller had given up")


async def twin_of(node):
    """Another machine, with the same name and a copy of the disk."""
    twin = Server(node.cluster, node.name, 200, folder="twin")
    await twin.install()
    node.cluster.servers.append(twin)
    await sh("mv", await node.copy_disk(), twin.data)
    return twin


@standalone
async def copy_of_a_running_node(o):
    async with o.aside() as o:
        node = o.node()
        stream = await o.own_stream(1, [node], recorded=False)
        twin = await twin_of(node)
        if frozen := o.random.random() < 0.7:
            node.signal("STOP")
            await sleep(7)
        twin.start()
        await twin.serving(12)
        if frozen:
            await o.c.hide_from_registry([node])
            await o.c.cut([node], o.random.choice(([], o.others(node))))
            node.signal("CONT")
        answers = [await o.post(stream, server.ip, 3, [server]) for server in (twin, node)]
        places = [reply["first_position"] for status, reply in answers if status == 200]
        o.finding((11, 64), len(places) == len(set(places)), f"a node and a copy of it both acknowledged position {places}")
        status, reply = await node.http("GET", path(stream, "/events"))
        o.finding((16, 64), status != 200 or len(reply["events"]) > max(places, default=0), f"a node that a copy had displaced served a stale read: {reply}")


@carve_out
@standalone
async def copy_of_a_lone_node(o):
    async with o.aside(nodes=1) as o:
        [node] = o.c.nodes
        await o.post("s", "base")
        await sleep(1)
        twin = await twin_of(node)
        await o.c.cut([node], [*o.c.members, twin])
        await sleep(7)
        o.finding(29, (await o.post("t", "new", 0))[0] != 200, "a lone node created a stream without the registry")
        o.served_or_forced(29, (await node.http("GET", path("s", "/events")))[0] == 200, "a lone node served no read without the registry", **ALONE)
        twin.start()
        if await twin.serving(15) and (await o.post("s", "later", 5, [twin]))[0] == 200:
            status, reply = await node.http("GET", path("s", "/events"))
            o.finding((16, 64), status != 200 or len(reply["events"]) == 2, "the only node of a cluster, displaced by a copy of its disk, served a read that lacks an acknowledged event")


@carve_out
@standalone
async def lone_node_without_the_registry(o):
    async with o.aside(nodes=1) as o:
        await o.post("s", "base")
        await o.c.members[0].stop()
        o.served_or_forced(29, (await o.post("s", "next", 6))[0] == 200, "a cluster of one node took no append to a settled stream while the registry was down", **ALONE)
        await o.restart(*o.c.members)
        o.finding(29, (await o.post("s", "last", WAIT_ENDS_SECONDS))[0] == 200, f"a cluster of one node took no append for {WAIT_ENDS_SECONDS} s after the registry was back")


@standalone
async def two_old_disks_of_five(o):
    """An event is on three disks. Two of those are put back to before it, and the third is out of reach."""
    async with o.aside(nodes=5) as o:
        c, stream = o.c, await o.own_stream(5, recorded=False)
        knowing, *rest = await o.quorum(stream)
        old, lagging = rest[:2], rest[2:]
        c.rebooting = True
        await c.cut(lagging, [knowing, *old])
        await sleep(o.random.choice((1, 13)))
        await c.hide_from_registry(old)
        await sleep(0.7)
        copies = [await node.copy_disk() for node in old]
        if (await o.post(stream, "acknowledged", via=[knowing], id=str(uuid.uuid4())))[0] != 200:
            raise SetUpFailed("three of five took no append")
        for node, copy in zip(old, copies):
            await node.stop()
            await node.swap_disk(copy)
        knowing.signal("STOP")
        await c.heal()
        await o.restart(*old)
        events = await o.get(stream, 6)
        o.finding(24, events != ["base"], "two old disks of five lost an acknowledged event")
        knowing.signal("CONT")
        o.finding(1, (events := await o.get(stream, 40)) == ["base", "acknowledged"], f"after two old disks of five, the stream reads {events}")


@carve_out
async def long_absent_node_returns_without_the_registry(o):
    c = o.c
    absent, second = o.random.sample(await o.quorum(), 2)
    spared = await o.without_both(absent, second)
    absent.signal("STOP")
    await sleep(away := 16)
    await gather(*(member.stop() for member in c.members))
    absent.signal("CONT")
    await sleep(4)
    with o.must_serve(29, second, streams=spared):
        await second.stop()
        await sleep(7)
    stream = next(stream for stream in o.steady if stream not in spared)
    o.served_or_forced(29, (await o.load.insist(o.load.new(stream), 0, absent.name))["r"] == "ok", f"{stream} took no append with two of its three nodes up",
                       factor=3, member_dead=True, member_was_away_seconds=away, registry_in_reach=False)
    await o.restart(*c.members)
    o.finding(29, (await o.load.insist(o.load.new(stream), WAIT_ENDS_SECONDS, absent.name))["r"] == "ok", f"{stream} took no append for {WAIT_ENDS_SECONDS} s after the registry was back")


@standalone
async def owner_reboots_with_its_witness(o):
    async with o.aside(nodes=2) as o:
        owner, witness = o.c.nodes
        stream = await o.own_stream(1, [owner], recorded=False)
        await gather(owner.stop(), witness.stop())
        owner.reboot()
        owner.start()
        o.finding(28, await owner.serving(15), "a node did not start after a reboot, while its witness was down")
        o.finding(24, await o.get(stream, 3) != ["base"], "a stream at factor 1 was read from a disk that no witness had spoken for")
        await o.vouch(28, advised=True, factor=1, owner_restarted=True, witnesses_in_reach=False)
        o.finding(28, await o.get(stream, 5) == ["base"], "a stream at factor 1 did not serve within 5 s of a vouch")


@episode
async def power_cut_that_two_do_not_survive(o):
    """A node and a member of the registry stay dead."""
    c, dead = o.c, [o.random.choice(await o.quorum()), o.random.choice(o.c.members)]
    c.rebooting = True
    await gather(*(server.stop() for server in c.servers))
    for server in o.others(*dead, among=c.servers):
        server.start()

    async def asking():
        return all("Waiting for the registry" in node.last_words() for node in o.others(*dead))
    o.served_or_forced(28, not await c.until(asking, 60), "it held only after a vouch", member_dead=True, all_were_down=True)
    await o.vouch_for_members(*o.others(*dead, among=c.members), member_dead=True, all_were_down=True)
    o.finding(28, all(await gather(*(node.serving(5) for node in o.others(*dead)))), "the nodes did not start within 5 s of a vouch")
    with o.must_serve(28, *dead):
        await sleep(10)


@episode
async def registry_member_moves(o):
    """It starts at a new address on an empty directory. Then each of the others fails in turn."""
    c, member = o.c, o.random.choice(o.c.members)
    await member.stop()
    shutil.rmtree(await member.swap_disk())
    before, member.ip = member.ip, f"10.203.0.{int(member.ip.split('.')[3]) + 20}"
    await sh(*member.enter, "ip", "-batch", "-", stdin=f"addr del {before}/24 dev eth0\naddr add {member.ip}/24 dev eth0\n")
    await o.restart(member)
    for other in o.others(member, among=c.members):
        if await o.settle():
            await other.stop()
            await o.registry_works((30, 67), 20, f"after {member} had moved to a new address, and {other} had died")


@episode
async def registry_member_is_damaged(o):
    """It may stop, and is then started on an empty directory. The records must stay true, also if it comes to lead."""
    c, member = o.c, o.random.choice(o.c.members)
    await member.stop("TERM")
    files = [name for name in glob.glob(f"{member.data}/**", recursive=True) if os.path.basename(name).startswith("log_") or name.endswith(".sst")]
    for name in o.random.sample(files, min(2, len(files))):
        with open(name, "r+b") as file:
            at = o.random.randrange(max(1, len(file.read().rstrip(b"\0"))))
            os.pwrite(file.fileno(), bytes([(os.pread(file.fileno(), 1, at) or b"\0")[0] ^ 4]), at)
    member.start()
    member.may_exit = True
    if await member.serving(20):
        await (await c.registry_leader()).stop()
        await sleep(4)
        if member.running:
            return o.c.trial(25)
        await o.restart(*(other for other in c.members if other is not member and not other.running))
    await member.stop()
    shutil.rmtree(await member.swap_disk())


@standalone
async def whole_registry_is_put_back(o):
    async with o.aside() as o:
        c, [member] = o.c, o.c.members
        await o.post("early", 1)
        copy = await member.copy_disk()
        stream = await o.own_stream(3, recorded=False)
        await member.stop()
        await member.swap_disk(copy)
        member.reboot()
        member.start()
        for _ in range(10):
            await sleep(0.5)
            o.finding(25, (await o.node().http("GET", path(stream)))[0] != 404, "a registry that was put back to an old copy said that a later stream does not exist")
        o.finding(25, await member.exited(15), "a registry that is behind its nodes did not stop")
        o.finding(29, await o.get(stream) == ["base"], "a settled stream did not serve beside a registry that is behind")


async def set_limits(o, stream, seconds=20, **limits):
    return (await o.c.ask("PUT", path(stream, "/retention"), limits, seconds))[0] == 200


@episode
async def one_clock_is_days_out(o):
    """It steps, or the machine boots with it. Its stream's limit is changed meanwhile, which makes final whatever is hidden."""
    stream = await o.own_stream(3, recorded=False)
    leader = (await o.quorum(stream))[0]
    await set_limits(o, stream, max_age_seconds=3600)
    leader.set(clock_seconds=o.random.choice((-2, 2)) * 86400)
    if o.random.random() < 0.5:
        await leader.stop()
        leader.reboot()
        await o.restart(leader)
    await sleep(3)
    await o.post(stream, "young", id=str(uuid.uuid4()))
    await set_limits(o, stream, max_age_seconds=7200)
    during = await o.get(stream)
    await leader.stop()
    leader.set(clock_seconds=0)
    after = await o.get(stream)
    o.finding((51, 80), during == after == ["base", "young"], f"under a limit of an hour and one wrong clock, {stream} read {during} and then {after}")


@carve_out
@standalone
async def most_clocks_are_wrong(o):
    async with o.aside() as o:
        stream = await o.own_stream(3, recorded=False)
        await set_limits(o, stream, max_age_seconds=3600)
        await gather(*(server.stop() for server in o.c.servers))
        for server in o.c.servers:
            server.set(clock_seconds=86400)
        await o.restart(*o.c.servers)
        o.finding(51, await o.get(stream) == ["base"], "after every machine had booted a day fast, an event with an hour to live was hidden")


@carve_out
async def leader_is_a_second_fast(o):
    """So little that nobody overrules it. It hides an event, and stops."""
    stream = await o.own_stream(3, recorded=False)
    leader = (await o.quorum(stream))[0]
    await set_limits(o, stream, max_age_seconds=3)
    sent = now()
    await o.post(stream, "young")
    leader.set(clock_seconds=1)
    while "young" in await o.get(stream) and now() - sent < 10:
        await sleep(0.01)
    age = now() - sent
    await leader.stop()
    again = "young" in await o.get(stream)
    o.finding((51, 80), age > 2.9, f"one clock that is a second fast hid an event after {age:.1f} s of its 3")
    o.finding((50, 80), not again, "an event that an age limit had hidden was shown again after a failover")


@episode
async def ages_survive_clocks_and_downtime(o):
    """Every clock steps, the owner is down for a while, and the stream moves. All of that time can be measured."""
    stream = await o.own_stream(1, recorded=False)
    [owner] = await o.quorum(stream)
    await set_limits(o, stream, max_age_seconds=45)
    sent = now()
    await o.post(stream, "timed")
    stored = now()
    await sleep(2)
    await owner.stop()
    for server in o.c.servers:
        server.set(clock_seconds=86400)
    await sleep(3)
    await o.restart(owner)
    heir = next(node for node in o.c.nodes if node is not owner)
    await o.c.ask("POST", "/v1/waves", {"prefix": stream, "factor": 1, "onto": [heir.name]})
    await sleep(max(0, sent + 44 - now()))
    early = await o.get(stream)
    o.finding(51, "timed" in early or now() - sent > 45, f"an event of {stream} was hidden before it was 45 s old")
    await sleep(max(0, stored + 46 - now()))
    o.finding(51, await o.get(stream) == [], f"an event of {stream} was shown over a second after it had expired")


@episode
async def age_limits_in_a_storm(o):
    """With right clocks. Limits come and go, and the first position that is kept must never go back, or pass a young event."""
    streams, going = [await o.own_stream(factor, recorded=False) for factor in (1, 3, 3)], True
    sent, floor = {stream: {} for stream in streams}, dict.fromkeys(streams, 0)

    async def write(stream):
        began = now()
        status, reply = await o.post(stream, "x", 0)
        if status == 200:
            sent[stream][reply["first_position"]] = began

    async def read(stream):
        known = floor[stream]
        status, reply = await o.c.ask("GET", path(stream, "/events?limit=1"), seconds=0)
        if status == 200 and reply["events"]:
            first = reply["events"][0]["position"]
            o.finding(50, first >= known, f"{stream} began at {known}, and later at {first}")
            o.finding(51, now() - sent[stream].get(first - 1, 0) > 1.99, f"position {first - 1} of {stream} was hidden before it was 2 s old")
            floor[stream] = max(floor[stream], first)

    async def change(stream):
        await set_limits(o, stream, 0, **o.random.choice(({}, {"max_age_seconds": 2}, {"max_age_seconds": 2}, {"max_age_seconds": 3})))

    async def repeat(step, stream, seconds):
        while going:
            await step(stream)
            await sleep(seconds * (0.5 + o.load.random.random()))
    work = ensure_future(gather(*(repeat(step, stream, seconds) for stream in streams for step, seconds in ((write, 0.03), (read, 0.02), (change, 1)))))
    await EPISODES["storm"](o)
    going = False
    await work
