"""The faults that an operator meets in an ordinary year: zones and sites without power, cold starts, rolling updates and new addresses."""
from asyncio import ensure_future, gather, sleep
from cluster import sh
from episodes import episode, standalone
from load import path

VOUCH_TAKES_EFFECT_SECONDS = 5


async def cut_power(o, servers, seconds):
    """A machine without power closes no connection, and later forgets its memory."""
    o.c.rebooting = True
    for server in servers:
        server.signal("STOP")
    await sleep(seconds)
    await gather(*(server.stop() for server in servers))


async def restore_power(o, servers):
    """Machines boot at their own pace, and in any order."""
    for server in o.random.sample(servers, len(servers)):
        server.start()
        await sleep(o.random.uniform(0, 1))


async def with_a_majority_outside(o, nodes):
    return [stream for stream, quorum in (await o.placed()).items() if 2 * len(set(quorum) & set(nodes)) < len(quorum)]


async def await_ready(o, server):
    async def ready():
        return (await server.http("GET", "/readyz", timeout=1))[0] == 200
    return o.finding(31, await o.c.until(ready, 90), f"{server} was not ready 90 s after its restart: {server.last_words()}")


async def restart_at(o, node, ip):
    await node.stop(o.random.choice(("KILL", "TERM")))
    await sh(*node.enter, "ip", "-batch", "-", stdin=f"addr del {node.ip}/24 dev eth0\naddr add {ip}/24 dev eth0\n")
    node.ip = ip
    await o.restart(node)


@episode
async def zone_loses_power(o):
    """It is the zone of the registry's leader."""
    zone = (await o.c.registry_leader()).zone
    rack = [server for server in o.c.servers if server.zone == zone]
    with o.must_serve(28, *rack, streams=await with_a_majority_outside(o, rack)) as change:
        await cut_power(o, rack, 20)
        await o.registry_works(30, 8, f"while zone {zone} had no power")
        await restore_power(o, rack)
        change()
        await o.settle()


@episode
async def zone_is_not_heard_in_another(o):
    senders, receivers = ([node for node in o.c.nodes if node.zone == zone] for zone in o.random.sample("abc", 2))
    with o.must_serve(28, *senders, *receivers, streams=await with_a_majority_outside(o, senders)):
        await gather(*(node.filter(*(f"ip saddr {sender.ip} drop" for sender in senders)) for node in receivers))
        await sleep(18)


@episode
async def cold_start_one_at_a_time(o):
    """Everything gets SIGTERM at once. Each node is then started only when the last one serves, as a StatefulSet does by default."""
    c = o.c
    c.rebooting = True
    await gather(*(server.stop("TERM") for server in c.servers))
    await o.restart(*c.members)
    for node in o.random.sample(c.nodes, len(c.nodes)):
        if not o.finding(31, await o.restart(node), f"in a cold start, {node} waited for nodes that had yet to be started: {node.last_words()}"):
            return


async def power_cut_that_one_does_not_survive(o, dead, promise):
    c, survivors = o.c, o.others(dead, among=o.c.servers)
    await cut_power(o, c.servers, 3)
    await restore_power(o, survivors)
    o.served_or_forced(promise, all(await gather(*(server.serving(20) for server in survivors))), "it held only after a vouch", member_dead=dead.kind == "registry", all_were_down=True)
    code, said = await c.command("cluster", "vouch", "--registry", c.addresses(c.members))
    if not o.finding((promise, 114), code == 0, f"the operator could not vouch for the survivors of a power cut: {said}"):
        return
    serving = await gather(sleep(VOUCH_TAKES_EFFECT_SECONDS, True), *(node.serving(VOUCH_TAKES_EFFECT_SECONDS) for node in o.others(dead)))
    if o.finding((promise, 114), all(serving), f"not every node served {VOUCH_TAKES_EFFECT_SECONDS} s after the operator had vouched, with {dead} dead"):
        with o.must_serve(promise, dead):
            await o.registry_works(30, 8, f"after a power cut that {dead} did not survive")
            await sleep(10)


@episode
async def power_cut_kills_a_node(o):
    await power_cut_that_one_does_not_survive(o, o.node(), 28)


@episode
async def power_cut_kills_a_member(o):
    await power_cut_that_one_does_not_survive(o, await o.c.registry_leader(), 30)


@episode
async def rolling_update(o):
    """Nodes and registry members are restarted side by side, each as soon as the last of its kind is ready."""
    how, o.c.rebooting = o.random.choice(("TERM", "KILL")), o.random.random() < 0.5

    async def roll(servers):
        for server in reversed(servers):
            with o.must_serve(45, server, streams=None if server.kind == "node" else []):
                await server.stop(how)
                await sleep(2)
                if not (await o.restart(server) and await await_ready(o, server)):
                    return
    await gather(roll(o.c.nodes), roll(o.c.members))


@episode
async def node_returns_at_another_address(o):
    """As soon as it is ready a peer dies, so their streams serve only if it is found there. It then moves back."""
    node, peer = o.random.sample(await o.quorum(), 2)
    home = node.ip
    network, _, host = home.rpartition(".")
    with o.must_serve(45, node, peer) as change:
        await restart_at(o, node, f"{network}.{int(host) + 150}")
        if await await_ready(o, node):
            change()
            await peer.stop()
            await sleep(8)
    await o.settle()
    await restart_at(o, node, home)


@standalone
async def cold_start_of_one_node_first(o):
    """It starts before the registry, whose members follow one by one. Streams that were created in the last moment, on any node, must never be denied."""
    async with o.aside(members=3) as o:
        c, streams = o.c, []

        async def ask(node):
            while True:
                stream = o.random.choice(streams[-12:])
                for method, url, body in (("GET", path(stream), None), ("GET", path(stream, "/events"), None), ("POST", "/v1/heads", {"streams": [stream]})):
                    status, reply = await node.http(method, url, body)
                    if status != "unsent":
                        o.finding((16, 25), status != 404 and reply.get("heads", [{}])[0].get("next_position") != 0, f"in a cold start, {url} said of {stream}: {reply}")
                await sleep(0.01)
        for signal in ("TERM", "KILL", "KILL"):
            streams += (new := [f"late/{len(streams) + i}" for i in range(12)])
            await gather(*(o.post(stream, "base") for stream in new))
            await gather(*(server.stop(signal) for server in c.servers))
            first, c.rebooting = o.node(), len(streams) > 24
            askers = [ensure_future(ask(first)) for _ in range(4)]
            for server in (first, *o.random.sample(c.members, 3)):
                server.start()
                await sleep(o.random.uniform(1, 3))
            await first.serving()
            await sleep(3)
            await o.restart(*o.others(first))
            for asker in askers:
                asker.cancel()
            o.finding(31, await gather(*(o.get(stream, 60) for stream in streams)) == [["base"]] * len(streams), "a stream did not come back after a cold start")
