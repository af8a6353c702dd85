"""Odd input, the rest of gRPC, strange clusters, and the README."""
import base64, glob, os, re, shutil
from asyncio import gather, sleep
from busy import recorded_aside
from cluster import SetUpFailed, launcher, run
from episodes import episode, heavy_standalone, standalone
from load import path


@episode
async def input_is_not_altered(o):
    c, node, stream = o.c, o.node(), await o.own_stream(3, recorded=False)
    events = path(stream, "/events")
    for body in (b'{"expected_position":null,"events":[{"data":1}]}', b'{"expected_position":-1,"events":[{"data":1}]}', b'{"expected_position":1.5,"events":[{"data":1}]}',
                 b'{"expected_position":0,"expected_position":1,"events":[{"data":1}]}', b'{"events":[{"data":1,"data":2}]}', b'{"events":[{"data":1,"x":2}]}', b'{"events":[{"data":1}]}{}'):
        o.finding(56, (got := (await node.http("POST", events, body))[0]) == 400, f"{body} got {got}, not 400")
    o.finding((56, 222), (got := (await node.http("DELETE", path(stream), headers={"If-Match": "1"}))[0]) == 400, f"a deletion with If-Match got {got}")
    o.finding(5, (await c.command("append", stream, "x", "--expect", -1))[0] != 0, "--expect -1 was taken for no condition")
    await c.ask("POST", events, b'{"events":[{"data":[1.50,1e400,-0,12345678901234567890123]}]}')
    o.finding(56, "[1.50,1e400,-0,12345678901234567890123]" in (await node.http("GET", events, as_text=True))[1], "numbers did not keep their spelling")
    for raw in (b"\xff\x00", b'{"a": 1}', b" 1", b"1 2", b'"\xed\xa0\x80"', b"\xef\xbb\xbf1"):
        text = base64.b64encode(raw).decode()
        await c.ask("POST", events, {"events": [{"data_base64": text, "metadata_base64": text}]})
        [got] = (await c.ask("GET", f"{events}?direction=backward&limit=1"))[1]["events"]
        o.finding((15, 85), got.get("data_base64") == got.get("metadata_base64") == text, f"the bytes {raw} came back as {got}")
    name = f"{stream}/é"
    await run(launcher(), "append", name, '"ü"', "--connect", c.addresses(c.nodes), env={"LC_ALL": "C"})
    reply = (await c.ask("GET", path(name, "/events")))[1]
    o.finding(15, [e.get("data") for e in reply.get("events", [])] == ["ü"], f"with no UTF-8 locale, the command line stored {reply}")


@episode
async def kurrent_statuses(o):
    o.serial += 1
    stream = f"own/{o.serial}/kurrent"

    async def answers(wanted, op, *words):
        word, rest = await o.load.call(op, stream, *words, grpc=o.node().name)
        positions = re.findall(r"\[(\d+),", rest) if op == "forward" and word == "ok" else [rest]
        got = " ".join([word, *positions])
        o.finding((57, 137) if op == "all" else 57, got == wanted or (" " not in wanted and word == wanted), f"{op} {words} got '{got[:200]}', not '{wanted}'")

    def one():
        return str(next(o.load.numbers) * 64)
    await answers("no_such_stream", "forward", 0, 9)
    await answers("conflict 0", "append", "stream_exists", one())
    await answers("conflict 0", "append", 3, one())
    await answers("ok 0 1", "append", 0, first := one())
    await answers("ok 0 1", "append", 0, first)
    await answers("conflict 1", "append", 0, one())
    await answers("ok 1 2", "append", "stream_exists", one())
    await answers("ok 2 3", "append", 2, one())
    await answers("ok 3 4", "append", None, one())
    await answers("ok", "metadata", {"maxCount": 3})
    await answers("ok 1 2 3", "forward", 0, 9)
    await answers("ok", "metadata", {"truncateBefore": 2})
    await answers("ok 2 3", "forward", 0, 9)
    await answers("conflict", "delete", 3)
    await answers("ok", "delete", 4)
    await answers("no_such_stream", "forward", 0, 9)
    await answers("ok 4 5", "append", 0, one())
    racing = await gather(*(o.load.call("delete", stream, None, grpc=node.name) for node in o.c.nodes))
    o.finding(57, all(word == "ok" for word, _ in racing), f"racing deletions that expect nothing got {racing}")
    await answers("no_such_stream", "forward", 0, 9)
    await answers("ok 5 6", "append", None, one())
    await answers("unsupported", "all")
    await answers("ok", "tombstone", 6)
    await answers("deleted", "append", None, one())
    await answers("deleted", "forward", 0, 9)
    o.finding(53, await o.get(stream) == "deleted", "a stream with a tombstone is not 'deleted' over HTTP")


@standalone
async def strange_cluster(first):
    async with first.aside() as stranger, stranger.aside(nodes=1) as o:
        main, c, [node], [member] = stranger.c, o.c, o.c.nodes, o.c.members
        await o.post("s", "base")

        def second(kind, directory, registry, seconds=20):
            return run(launcher(), kind, "run", "--name", "n1" if kind == "node" else "r1", "--data-dir", directory, "--listen", "10.203.0.1:7900", "--insecure", "--registry", registry,
                       seconds=seconds, env={"STREAMLIFT_JAVA_OPTS": "-Xmx300m"})
        for server in (node, member):
            code, text = await second(server.kind, server.data, c.addresses(c.members) if server is node else "10.203.0.1:7900")
            o.finding(61, code == 1 and server.running, f"a second process on {server}'s directory exited with {code}: {text[-200:]}")
        await node.stop("TERM")
        for hint in glob.glob(f"{node.data}/registry-members"):
            os.remove(hint)
        before = {n["id"] for n in (await main.status())["nodes"]}
        code, text = await second("node", node.data, main.addresses(main.members))
        o.finding(61, code == 70 and {n["id"] for n in (await main.status())["nodes"]} == before, f"a node that was sent to another cluster's registry exited with {code}: {text[-200:]}")
        await o.restart(node)
        o.finding(61, await o.get("s") == ["base"], "a node that had been sent to another cluster's registry lost its stream")
        await member.stop()
        await member.swap_disk()
        member.start()
        o.finding(61, not await member.serving(8), "a registry was made without --create")


@heavy_standalone
async def readme(o):
    """Its commands run as they are written, but for the directory. The client has been installed beforehand, while there was a network."""
    tour = re.search(r"\n## In five minutes\n(.*?)\n## ", open("README.md").read(), re.S)[1]
    lines = "".join(re.findall(r"```sh\n(.*?)```", tour, re.S)).replace("/tmp/c", f"{o.c.dir}/disks/readme").splitlines()
    shown = [line[3:] for line in lines if line.startswith("#> ")]
    script = "\n".join("echo '<next>'" if line.startswith("#> ") else line for line in lines if not line.startswith("npm install"))
    java17 = next((os.path.dirname(name) for name in glob.glob("/usr/lib/jvm/*/release") if 'JAVA_VERSION="17' in open(name).read()), None)
    if not java17:
        raise SetUpFailed("needs a JDK 17")
    async with o.quietly():
        code, text = await run("bash", "-ec", script, seconds=180, env={"PATH": f"{java17}/bin:{os.environ['PATH']}", "STREAMLIFT_SERVER_JAVA_OPTS": "-Xmx500m"})
        await run(launcher(), "cluster", "down", "--dir", f"{o.c.dir}/disks/readme")
        shutil.rmtree(f"{o.c.dir}/disks/readme", ignore_errors=True)
        o.finding(62, code == 0 and shown, f"the README's commands exited with {code}: {text[-300:]}")
        for wanted, printed in zip(shown, text.split("<next>")):
            o.finding(62, wanted in printed, f"the README shows {wanted}, and the command printed {printed[-200:]}")

        async def helps(*words):
            code, text = await run(launcher(), *words, "--help")
            o.finding(62, code == 0 and "Usage:" in text, f"{words} --help exited with {code}")
            for word in re.findall(r"^  ([a-z][a-z-]+)  ", text.partition("\nCommands:\n")[2].split("\n\n")[0], re.M):
                await helps(*words, word)
        await helps()
    other = [name for top in (".", "tools", "testing") for name in glob.glob(f"{top}/*/src/main/**/*.*", recursive=True) if name.endswith((".c", ".cpp", ".rs", ".go", ".py", ".kt", ".scala"))]
    o.finding(62, not other, f"not written in Java: {other[:3]}")


@standalone
async def changes_that_race_or_lack_the_registry(first):
    async with recorded_aside(first) as o:
        c, load, [member] = o.c, o.load, o.c.members
        for _ in range(10):
            await o.post("raced", "x")
            words = [word for word, _ in await gather(*(load.call("change", "raced", "delete", None, "stream_exists") for _ in range(4)))]
            o.finding(82, words.count("ok") == 1 or ("ok" not in words and "unknown" in words), f"deletions that all expected the stream to exist got {words}")
        code, lines = await c.command("stream", "delete", "raced", "--expect", 99)
        o.finding(82, code == 3, f"a deletion that met a conflict exited with {code}: {lines}")

        answers = [(await o.post("s$$", "x"))[0], *[(await load.call("append", "s$$", None, "64", grpc=via))[0] for via in (None, o.node().name)]]
        o.finding(84, not {200, "ok"} & set(answers), f"appends to a name that ends in $$ got {answers} over HTTP, Java and gRPC")
        for data in "abc":
            await o.post("s", data)
        if (answer := await load.call("metadata", "s", {"maxCount": 3}, grpc=o.node().name))[0] != "ok":
            raise SetUpFailed(f"no metadata could be set: {answer}")
        await member.stop()
        await sleep(3)
        word, _ = await load.call("metadata", "s", {"maxCount": 1}, grpc=o.node().name)
        await o.settle()
        await sleep(3)
        events = await o.get("s")
        o.finding(84, word != "ok" and events == list("abc"), f"a count that was set with the registry down got '{word}', and the stream reads {events}")
