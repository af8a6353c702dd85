"""Rolling upgrades from the last release and to the made-up one of testing/releases/next, and restarts of whole clusters of the older ones."""
import glob, os, uuid, zipfile
from asyncio import ensure_future, gather, sleep
from busy import busy_aside, come_to_rest
from cluster import find_java, launcher, sh
from episodes import heavy_standalone, standalone
from load import path

NEXT, LAST_RELEASE = "testing/releases/next", "23fa5ce3"


async def install_this_build(folder):
    await sh("cp", "-R", os.path.dirname(launcher()), f"{folder}/bin")
    await sh("cp", "-R", os.path.dirname((await sh(launcher(), "classpath")).split(":")[0]), f"{folder}/lib")


async def install_release(commit, folder):
    """Returns the launcher of its own jars, with the libraries of this build."""
    os.mkdir(folder)
    await install_this_build(folder)
    for jar in glob.glob(f"{folder}/lib/streamlift-*.jar"):
        os.remove(jar)
    await sh("tar", "xf", f"testing/releases/{commit}/jars.tar.xz", "-C", f"{folder}/lib")
    return f"{folder}/bin/streamlift"


async def install_next_release(folder):
    """Returns its launcher. The compiler copies a constant into each class that names it, so those are compiled again too."""
    patch = open(f"{NEXT}/changes.patch").read()
    await install_this_build(folder)
    sources = [name for name in glob.glob("*/src/main/java/**/*.java", recursive=True) if f"+++ b/{name}" in patch or "ClusterVersion.CURRENT" in open(name).read()]
    await sh("cp", "--parents", *sources, folder)
    await sh("patch", "--force", "-p1", "-d", folder, stdin=patch)
    await sh(f"{find_java()}c", "-proc:none", "-cp", f"{folder}/lib/*", "-d", f"{folder}/classes", f"{NEXT}/NextFormats.java", *(f"{folder}/{name}" for name in sources))
    classes = glob.glob("**/*.class", root_dir=f"{folder}/classes", recursive=True)
    for jar in glob.glob(f"{folder}/lib/streamlift-*.jar"):
        packages = {os.path.dirname(name) for name in zipfile.ZipFile(jar).namelist() if name.endswith(".class")}
        if its := [word for name in classes if os.path.dirname(name) in packages for word in ("-C", f"{folder}/classes", name)]:
            await sh(f"{os.path.dirname(find_java())}/jar", "uf", jar, *its)
    return f"{folder}/bin/streamlift"


@heavy_standalone
async def upgrade_and_finalize(first):
    os.mkdir(folder := f"{first.c.dir}/next-release-{next(first.load.numbers)}")
    async with first.quietly():
        newer = await install_next_release(folder)
    await roll_and_finalize(first, launcher(), newer)


@heavy_standalone
async def upgrade_from_the_last_release(first):
    await roll_and_finalize(first, await install_release(LAST_RELEASE, f"{first.c.dir}/last-release-{next(first.load.numbers)}"), launcher())


async def roll_and_finalize(first, older, newer):
    """One node goes back for a while, and the registry's leader dies during the finalize."""
    async with busy_aside(first, release=older) as o:
        c, version = o.c, (await o.c.status())["cluster_version"]

        async def roll(server, release):
            with o.must_serve(101, server):
                await server.stop(o.random.choice(("TERM", "KILL")))
                c.release = release
                await o.settle()

        async def finalize_is_refused(straggler):
            code, _ = await c.command("cluster", "finalize")
            o.finding(102, code != 0 and (await c.status())["cluster_version"] == version, f"the version was raised though {straggler} last ran the older release")
        node, member = o.node(), o.random.choice(c.members)
        for server in o.others(member, among=c.servers):
            await roll(server, newer)
        await finalize_is_refused(member)
        await roll(member, newer)
        await roll(node, older)
        await node.stop()
        await finalize_is_refused(node)
        await roll(node, newer)

        leader, finalizing = await c.registry_leader(), ensure_future(c.command("cluster", "finalize"))
        await sleep(o.random.uniform(0.5, 1.5))
        await leader.stop()
        confirmed = (await finalizing)[0] == 0
        await o.settle()
        confirmed = confirmed or (await c.command("cluster", "finalize"))[0] == 0
        o.finding((102, 341), confirmed and (await c.status())["cluster_version"] == version + 1, "every server runs the newer release, and the version was not raised")
        for server in (node, member):
            await server.stop()
            c.release = older
            server.start()
            server.may_exit = True
            o.finding((70, 102), await server.exited(40), f"the older release runs on the directory of {server} after the finalize")
            await roll(server, newer)
        await come_to_rest(o)
        await gather(*map(o.load.read_back, list(o.load.created)))


@standalone
async def upgrade_from_the_first_release(o):
    await restart_whole_cluster(o, "fc342921")


@standalone
async def upgrade_from_the_second_release(o):
    await restart_whole_cluster(o, "70ac8b2b")


@standalone
async def upgrade_from_the_third_release(o):
    await restart_whole_cluster(o, "8f5231ee")


async def restart_whole_cluster(o, commit):
    older = await install_release(commit, f"{o.c.dir}/{commit}-{next(o.load.numbers)}")
    async with o.aside(nodes=1) as new:
        newest_version = (await new.c.status())["cluster_version"]
    async with o.aside(release=older) as o:
        c, names = o.c, [f"u/{i}" for i in range(40)]
        c.release = launcher()
        await gather(*(o.post(name, os.urandom(2000).hex(), id=str(uuid.uuid4())) for name in names * 5))
        await c.ask("POST", path("u/0", "/truncate"), {"before": 2})
        wave = (await c.ask("POST", "/v1/waves", {"prefix": "u/", "factor": 3, "cap_bytes_per_second": 50_000}))[1]

        async def held():
            return [[(e["position"], e["id"], e["time"], e["data"]) for e in reply.get("events", [])] for _, reply in await gather(*(c.ask("GET", path(name, "/events")) for name in names))]

        async def done():
            return (await c.ask("GET", f"/v1/waves/{wave['id']}"))[1].get("state") == "done"
        before, node = await held(), o.node()
        await node.stop("TERM")
        node.start()
        alone = await node.serving(10)
        await node.stop("TERM")
        c.release = older
        o.finding(100, not alone and await o.restart(node), "a lone node of the new release served, or the old one does not start after it")
        c.release = launcher()
        for servers in (c.nodes, c.members):
            await gather(*(server.stop("TERM") for server in servers))
        o.finding((70, 99), await o.restart(*c.servers) and await held() == before and await c.until(done, 90, 1), "after the upgrade, events differ or the wave does not end")
        o.finding((99, 103, 345), (version := (await c.status()).get("cluster_version")) == newest_version, f"a whole cluster of {commit} was restarted on this build, and has version {version}")
