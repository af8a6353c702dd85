"""Silences of about the length after which a leader is taken over, a machine that stutters, and maintenance."""
import re
from asyncio import gather, sleep
from checks import SLACK
from cluster import SetUpFailed, now
from episodes import carve_out, episode, standalone
from load import path

RESTLESS_SECONDS = 25


async def counted(o, metric):
    async def at(node):
        text = (await node.http("GET", "/metrics", as_text=True))[1]
        return sum(float(value) for value in re.findall(rf"^streamlift_{metric}(?:{{.*}})? (\S+)", text or "", re.M))
    return sum(await gather(*map(at, o.c.present())))


async def pause(node, seconds):
    node.signal("STOP")
    await sleep(seconds)
    node.signal("CONT")


async def busy_leader(o):
    return await o.leader_of(o.random.choice(("hot/0", "steady/0", "wave0/0", "wave1/0"))) or o.node()


async def keep_harming(o, harm, at_once):
    before, until = await counted(o, "takeovers_total"), now() + RESTLESS_SECONDS

    async def one():
        while now() < until:
            await harm(await busy_leader(o), o.random.uniform(0.1, 0.7))
            await sleep(o.random.uniform(0, 0.8))
    await gather(*(one() for _ in range(at_once)))
    await o.c.heal()
    await sleep(3)
    during = await counted(o, "takeovers_total")
    with o.must_serve(28):
        await sleep(5)
    o.c.say(f"takeovers: {during - before:.0f}, and {await counted(o, 'takeovers_total') - during:.0f} in the calm that followed", loud=True)


@episode
async def short_pauses(o):
    await keep_harming(o, pause, o.random.choice((1, 2)))


@episode
async def short_cuts(o):
    """The leader goes on hearing its clients, or some of its peers, or hears everybody and is not heard."""
    async def cut(node, seconds):
        far = o.random.sample(o.others(node), o.random.choice((1, 2, 4, 4))) + o.random.choice(([], [o.c.java_host]))
        await (o.c.cut([node], far) if o.random.random() < 0.6 else gather(*(host.filter(f"ip saddr {node.ip} drop") for host in far)))
        await sleep(seconds)
        await o.c.heal()
    await keep_harming(o, cut, 1)


@carve_out
async def held_up_on_the_way(o):
    """A cut holds an event up on its way to one member, and a wave then leaves the stream to that member."""
    age, stream = 12, await o.own_stream(3, recorded=False)
    await o.c.ask("PUT", path(stream, "/retention"), {"max_age_seconds": age})
    await o.post(stream, "first")
    leader = await o.leader_of(stream)
    member = o.others(leader, among=await o.quorum(stream))[0]
    await member.filter(f"ip saddr {leader.ip} drop")
    sent = now()
    await o.post(stream, "timed", via=[leader])
    stored = now()
    await sleep(1.5)
    await o.c.heal()
    await sleep(3)
    await o.wave(stream.rpartition("/")[0], 1, [member])
    await sleep(sent + age - 1 - now())
    o.finding(51, "timed" in await o.get(stream) or now() - sent > age, f"an event of {stream} was hidden before it was {age} s old")
    await sleep(stored + age + 1 + SLACK - now())
    o.finding(51, "timed" not in await o.get(stream), f"an event of {stream} outlived its age by the time for which it was held up on its way to {member}")


@episode
async def stuttering_node(o):
    node, until = await busy_leader(o), now() + RESTLESS_SECONDS

    async def stutter():
        while now() < until:
            await pause(node, o.random.choice((0.01, 0.02, 0.03, 0.05)) if o.random.random() < 0.98 else 0.25)
            await sleep(o.random.uniform(0.01, 0.06))
    with o.must_serve(28, node):
        await stutter()
    o.c.say(f"{await counted(o, 'demoted'):.0f} demoted, after {await counted(o, 'handovers_for_jitter_total'):.0f} handovers", loud=True)
    await keep_harming(o, pause, 1)


@episode
async def maintenance_of_many(o):
    """Some or all nodes are to hand over their leads, and one of them restarts."""
    nodes = o.random.sample(o.c.nodes, o.random.choice((1, 3, 5)))
    with o.must_serve(28):
        for node in nodes:
            await o.c.ask("PUT", f"/v1/nodes/{node}/maintenance", {"seconds": 600})
        await sleep(8)
    with o.must_serve(28, nodes[0]):
        await nodes[0].stop(o.random.choice(("TERM", "KILL")))
        await sleep(8)
    await o.settle()
    for node in nodes:
        await o.c.ask("DELETE", f"/v1/nodes/{node}/maintenance")


@standalone
async def maintenance_holds_repair_off(o):
    async with o.aside(nodes=4) as o:
        c, stream = o.c, await o.own_stream(3, recorded=False)
        node = (await o.quorum(stream))[0]

        async def leads(wanted):
            await o.post(stream, "x")
            leader = await o.leader_of(stream)
            return leader and (leader is node) == wanted

        async def replaced():
            return node not in await o.quorum(stream)
        if not await c.until(lambda: leads(True), 40):
            raise SetUpFailed("the first member does not lead")
        await c.command("settings", "--grace-seconds", 3)
        code, lines = await c.command("node", "maintenance", node, "--for", "10m")
        o.finding((167, 311), code == 0 and (await c.listed(node)).get("maintenance_seconds_left"), f"the maintenance of {node} is not shown: {lines}")
        o.finding(167, await c.until(lambda: leads(False), 10), f"{node} is in maintenance, and led {stream} for 10 s more")
        await node.stop()
        o.finding(167, not await c.until(replaced, 14, 0.5), f"{node} is in maintenance, and repair replaced it")
        o.finding((167, 310), (await o.post(stream, "without it"))[0] == 200, f"{stream} takes no append while {node} is down for maintenance")
        await c.command("node", "maintenance", node, "--end")
        o.finding((32, 167, 309), await c.until(replaced, 30, 0.5), f"30 s after the maintenance of {node} had ended, repair has not replaced it")
