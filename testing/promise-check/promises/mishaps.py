"""Rare events in a cluster's life: a machine that is reverted, an old copy of a registry member, a repair beside a full disk, and a new authority."""
import contextlib, os, shutil, ssl, uuid
from asyncio import ensure_future, gather, sleep
from cluster import SetUpFailed, launcher, run, sh
from episodes import standalone
from ledger import Ledger
from load import path


@standalone
async def machine_is_reverted(first):
    """Its disk and its /dev/shm are put back to one instant, after which it had acknowledged events. The check cannot put back a process, so that starts anew."""
    async with first.aside() as o:
        c, node = o.c, o.node()
        streams = [await o.own_stream(factor, [node] if factor == 1 else [], recorded=False) for factor in (1, 3)]
        await node.stop()
        await sh("cp", "-a", node.data, disk := f"{c.dir}/disks/snapshot")
        await sh("cp", "-a", node.memory, memory := f"{c.dir}/disks/snapshot.shm")
        await o.restart(node)
        for stream in streams * 3:
            if (await o.post(stream, "later", id=str(uuid.uuid4())))[0] != 200:
                raise SetUpFailed(f"{stream} took no append")
        await sleep(3)
        await node.stop()
        true_disk = await node.swap_disk(disk)
        shutil.rmtree(node.memory)
        os.rename(memory, node.memory)
        node.start()

        async def has_stopped():
            for stream in streams:
                status, reply = await node.http("GET", path(stream, "/events"), timeout=1)
                o.finding((24, 65), status != 200 or len(reply["events"]) == 4, f"a machine that was reverted with its memory served {stream} as {reply}")
            return not node.running
        o.finding(65, await c.until(has_stopped, 60) and "is old" in open(node.log).read()[node.log_start:], f"a machine that was reverted with its memory did not stop as old: {node.last_words()}")
        await node.stop()
        await node.swap_disk(true_disk)
        node.reboot()
        await o.restart(node)
        for stream in streams:
            o.finding((1, 65), (events := await o.get(stream, 40)) == ["base", *["later"] * 3], f"with the true disk back, {stream} reads {events}")


@standalone
async def old_copy_of_a_member_meets_the_newest(first):
    """A record is on two members of three. One of them is put back to before it, and starts with the one that lacks it, long before the third."""
    async with first.aside(nodes=1, members=3) as o:
        c, leader = o.c, await o.c.registry_leader()
        restored, lagging = o.others(leader, among=c.members)
        await lagging.stop()
        copy = await restored.copy_disk()
        names = [f"late/{i}" for i in range(5)]
        if any(status != 200 for status, _ in await gather(*(o.post(name, "base") for name in names))):
            raise SetUpFailed("two members of three created no stream")
        await gather(*(server.stop() for server in c.servers))
        await restored.swap_disk(copy)
        c.rebooting = True
        for member in (restored, lagging):
            member.start()
        await sleep(15)
        await o.restart(leader)
        await o.restart(*c.nodes)
        o.finding((30, 73), await c.until(c.healthy, 90), f"an old copy of {restored} had started before the newest member, and the cluster is not healthy: {[m.last_words() for m in c.members]}")
        for away in c.members:  # so that the leader is each of several
            if await c.until(c.healthy, 60):
                await away.stop()
                statuses = [(await c.ask("GET", path(name), seconds=30))[0] for name in names]
                o.finding((25, 73), statuses == [200] * len(names), f"without {away}, the records that an old copy of {restored} lacked get {statuses}")
                await o.restart(away)


@standalone
async def repair_spares_a_full_disk(first):
    """Of two nodes in one zone that could take a dead one's replicas, one has a disk that another program has filled to 92%."""
    async with first.aside(nodes=5) as o:
        c, names = o.c, [f"r/{i}" for i in range(40)]
        full, roomy = o.random.sample([node for node in c.nodes if node.zone == c.nodes[0].zone], 2)
        dead, *survivors = o.random.sample(o.others(full, roomy), 3)
        await gather(*(o.post(name, "base", id=str(uuid.uuid4())) for name in names))
        if not await c.until(lambda: o.wave("r", 3, [dead, *survivors]), 20):
            raise SetUpFailed("a wave did not end")
        await sh("mount", "-o", "remount,size=2g", full.disk)
        usage = shutil.disk_usage(full.disk)
        await sh("fallocate", "-l", str(usage.total * 92 // 100 - usage.used), f"{full.disk}/another program's")
        await sleep(10)
        await c.command("settings", "--grace-seconds", 3)
        await dead.stop()

        async def repaired():
            return not any(dead in quorum for quorum in (await o.placed(names)).values())
        if o.finding((32, 123), await c.until(repaired, 90, 1), f"90 s after {dead} died, its replicas have not been repaired onto {roomy}"):
            o.finding(123, not (given := [name for name, quorum in (await o.placed(names)).items() if full in quorum]), f"repair put {len(given)} streams on a disk that is 92% full")


@contextlib.asynccontextmanager
async def always_serving(o, promise, ledger):
    """Meanwhile each append must succeed at some node within the time of a failover and a retry."""
    going = True

    async def write():
        while going:
            o.finding(promise, await ledger.write(o.random.choice(ledger.streams), 10), "a replicated stream took no append for 10 s")
            await sleep(0.2)
    writing = ensure_future(write())
    yield
    going = False
    await writing


@standalone
async def cluster_is_secured_and_changes_its_authority(first):
    """By the steps of security.md."""
    async with first.aside(members=3) as o:
        c, ledger = o.c, Ledger(o, [f"s/{i}" for i in range(6)])
        await c.command("settings", "--default-factor", 3)
        await gather(*(ledger.write(stream, 20) for stream in ledger.streams))
        before = await ledger.histories()
        await gather(*(server.stop("TERM") for server in c.servers))
        await c.secure()
        if not o.finding(129, await o.restart(*c.servers), "a plain cluster did not start with --tls"):
            return
        c.token = (await c.new_token("admin", "--admin", ""))["token"]
        o.finding(129, await c.until(c.healthy, 60) and await ledger.histories() == before, "a cluster that was secured is not healthy, or has other events")

        old, new = open(f"{c.certs}/ca.pem").read(), f"{c.dir}/new-certs"
        await c.create_certificates(new)
        authority, folders = open(f"{new}/ca.pem").read(), [*(server.name for server in c.servers), "operator"]

        def trust(text):
            for folder in folders:
                with open(f"{c.certs}/{folder}/ca.pem", "w") as file:
                    file.write(text)
            c.tls = ssl.create_default_context(cadata=text)
        async with always_serving(o, 129, ledger):
            trust(old + authority)
            await sleep(3)
            for folder in folders:
                for name in ("cert.pem", "key.pem"):
                    shutil.copy(f"{new}/{folder}/{name}", f"{c.certs}/{folder}/{name}")
            await sleep(3)
            trust(authority)
            for server in c.servers:
                await server.stop("TERM")
                o.finding(129, await o.restart(server) and await c.until(c.healthy, 90), f"under the new authority, {server} did not come back: {server.last_words()}")
        final = await ledger.histories()
        o.finding((1, 129), all(final[a.stream].get(a.position) == a.data for a in ledger.acknowledged), "an acknowledged event is missing after the change of the authority")


@standalone
async def local_cluster_keeps_its_data(o):
    folder = f"{o.c.dir}/disks/local"
    up = ("cluster", "up", "--heap-mib", 500, "--nodes", 1)
    for words in (up, ("append", "s", '"kept"'), ("cluster", "down"), up, ("read", "s")):
        code, text = await run(launcher(), *words, "--dir", folder, seconds=150)
        o.finding(142, code == 0 and (words[0] != "read" or "kept" in text), f"{words} with --dir exited with {code}: {text[-300:]}")
    await run(launcher(), "cluster", "down", "--dir", folder)
