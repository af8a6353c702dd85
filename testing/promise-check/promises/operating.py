"""An operator's commands at bad moments, and what the console, the metrics and the logs then say."""
import glob, random, re, shutil, string, uuid
from asyncio import ensure_future, gather, sleep
from cluster import HERE, MissedItsMoment, SetUpFailed, now, run
from episodes import carve_out, episode, standalone
from load import path
from waits import WAIT_ENDS_SECONDS

SLOW_APPEND_SECONDS = 0.1    # the console warns of a p99 above this
CONSOLE_WINDOW_SECONDS = 10  # over which it takes that p99
MARKED_BYTES = 1024          # each marker stands for this much of a filled stream
NOISE = (string.ascii_letters + string.digits + string.punctuation).translate({ord('"'): None, ord("\\"): None})


async def fill(o, stream, marker, kib):
    """With text that is stored as it is, since zstd saves less than a quarter of it. So it takes its room, and the markers can be found."""
    text = "".join(marker + "".join(random.choices(NOISE, k=MARKED_BYTES - len(marker))) for _ in range((256 << 10) // MARKED_BYTES))
    for _ in range(0, kib, 256):
        if (await o.post(stream, text, id=str(uuid.uuid4())))[0] != 200:
            raise SetUpFailed(f"{stream} could not be filled")


@episode
async def shrink_onto_a_damaged_copy(o):
    """The sound copies must not go while the one that stays cannot be read."""
    c, stream, marker = o.c, await o.own_stream(3, recorded=False), uuid.uuid4().hex
    await fill(o, stream, marker, 1024)
    whole, node = await o.get(stream), o.random.choice(await o.quorum(stream))
    await sleep(1)
    await node.stop("TERM")
    flipped = 0
    for name in glob.glob(f"{node.data}/node/history-*"):
        with open(name, "r+b") as file:
            if (at := file.read().find(marker.encode())) >= 0:
                file.seek(at)
                flipped += file.write(b"!")
    if not flipped:
        raise MissedItsMoment("the stream's history is in no table")
    await o.restart(node)
    await o.wave(stream.removesuffix("/s"), 1, [node])
    await node.stop()
    await o.restart(node)
    events = await o.get(stream, 30)
    o.finding(36, events == whole, f"{stream} had two sound copies and was shrunk onto a damaged one. It now reads {str(events)[:80]}")
    o.finding(1, events == whole, f"{stream} lost events in a move")


@standalone
async def needed_disk_is_given_up(o):
    """An event is on two disks of three, and both nodes are dead. Neither may be retired without force, or replaced."""
    async with o.aside() as o:
        c, stream = o.c, await o.own_stream(3, recorded=False)
        a, b, lagging = await o.quorum(stream)
        await c.cut([lagging], [a, b])
        await o.post(stream, "acknowledged", via=[a], id=str(uuid.uuid4()))
        await gather(a.stop(), b.stop())
        await c.heal()
        await sleep(7)
        o.finding(44, (await c.command("node", "safe-to-restart", lagging, "--timeout", 3))[0] != 0, "the last node of three was called safe to restart")
        codes = [(await c.command("node", "retire", node))[0] for node in (a, b)]
        o.finding((26, 75), codes != [0, 0], "both disks that hold an acknowledged event were retired without --force")
        true_disk = await b.swap_disk()
        b.start("--replace-lost-disk")
        o.finding(26, not await b.serving(20), "--replace-lost-disk gave up a second disk of a stream at factor 3")
        await b.stop()
        await b.swap_disk(true_disk)
        await o.restart(a, b)
        o.finding(1, (events := await o.get(stream, 30)) == ["base", "acknowledged"], f"with both true disks back, the stream reads {events}")


@carve_out
@standalone
async def tail_resumes_after_a_recovery(o):
    """The stream is recovered from a backup that lacks events which the subscriber was given, and grows past them."""
    async with o.aside() as o:
        c, node = o.c, o.node()
        stream = await o.own_stream(1, [node], recorded=False)
        backup = await node.copy_disk()
        # A witness keeps the last event, and a recovery takes that if it follows what the copy holds.
        await o.post(stream, "seen")
        await o.post(stream, "seen too")
        await node.stop()
        await node.swap_disk()
        node.start("--replace-lost-disk")
        await node.serving()
        await c.command("stream", "recover", "--all", "--from-dir", f"{backup}/node", "--accept-data-loss")
        o.finding(48, await o.get(stream) == ["base"], "a recovery did not keep exactly what the backup holds")
        await o.post(stream, "missed")
        await o.post(stream, "next")

        async def resume(last_id):
            return (await run("curl", "-sN", "-m", 3, "-H", "Accept: text/event-stream", "-H", f"Last-Event-ID: {last_id}", f"http://{node.ip}:{c.port + 1}{path(stream, '/events')}"))[1]
        text = await resume("1")
        o.finding((19, 83), "missed" in text or "lost" in text, "a subscriber that resumed after a recovery was given neither the event that had taken its last position nor an error")
        o.finding(121, "lost" in text, f"a bare position beyond the cut of a recovery got {text[:200]}")
        o.finding(121, "missed" in (text := await resume("0")), f"a tail from the cut of a recovery got {text[:200]}")
        with_epoch = re.search(r"id: (1@\d+)", text)
        o.finding(121, with_epoch and "next" in await resume(with_epoch[1]), "a tail that names the recovery's epoch did not go on")
        await c.command("stream", "confirm-reset", "--all")
        o.finding(121, '"next"' in (text := await resume("1")), f"after a confirmed reset, a bare position got {text[:200]}")


@carve_out
async def truncated_stream_is_moved(o):
    """It is truncated more often than a copy of it takes."""
    c, stream = o.c, await o.own_stream(1, recorded=False)
    await fill(o, stream, "x", 16 << 10)
    wave = (await c.ask("POST", "/v1/waves", {"prefix": stream, "factor": 3, "cap_bytes_per_second": 8 << 20}))[1]
    deadline = now() + 25
    while wave.get("state") != "done" and now() < deadline:
        await c.ask("POST", path(stream, "/truncate"), {"before": 1})
        await sleep(0.3)
        wave |= (await c.ask("GET", f"/v1/waves/{wave['id']}"))[1]
    o.finding(40, wave["state"] == "done", "a copy that takes 4 s did not end in 25, while its stream was truncated three times a second")
    await c.ask("DELETE", path(stream, "?for_good=true"))
    await c.ask("POST", f"/v1/waves/{wave['id']}/cancel")


@carve_out
async def registry_stops_during_deletions(o):
    c, streams = o.c, [await o.own_stream(3, recorded=False) for _ in range(3)]
    for member in c.members:
        member.set(flush_stalls=1)
    changes = ensure_future(gather(*(c.ask("POST", path(stream, "/truncate"), {"before": 1, "expected_position": 1}, 0) for stream in streams)))
    await sleep(0.5)
    await gather(*(member.stop() for member in c.members))
    for stream, (status, _) in zip(streams, await gather(*(o.post(stream, "next", 6) for stream in streams))):
        o.served_or_forced(29, status == 200, f"{stream} took no append for 6 s, since the registry had stopped during a deletion with a condition",
                           factor=3, retention_changing=True, registry_in_reach=False)
    await changes
    for member in c.members:
        member.set(flush_stalls=0)
    await o.restart(*c.members)
    for stream, (status, _) in zip(streams, await gather(*(o.post(stream, "last", WAIT_ENDS_SECONDS) for stream in streams))):
        o.finding(29, status == 200, f"{stream} took no append for {WAIT_ENDS_SECONDS} s after the registry was back")


@episode
async def overlapping_waves(o):
    """A capped wave to one copy is overtaken by one to three, and perhaps cancelled. The later must win, for good."""
    c, stream = o.c, await o.own_stream(3, recorded=False)
    await fill(o, stream, "x", 2048)
    target = o.random.choice(o.others(*await o.quorum(stream)))
    earlier = (await c.ask("POST", "/v1/waves", {"prefix": stream, "factor": 1, "onto": [target.name], "cap_bytes_per_second": 512 << 10}))[1]
    await sleep(1.5)
    if o.random.random() < 0.5:
        await c.ask("POST", f"/v1/waves/{earlier['id']}/cancel")
    if await o.wave(stream.removesuffix("/s"), 3):
        for _ in range(6):
            quorum = await o.quorum(stream)
            o.finding(42, len(quorum) == 3, f"the later wave, to factor 3, is done, and {stream} is on {quorum}")
            await sleep(1)


async def page(node, fragment=""):
    """What the console shows, as a browser has drawn it."""
    code, text = await run("node", f"{HERE}/page.js", shutil.which("chromium"), f"http://{node.ip}:{node.cluster.port + 1}/{fragment}", env={"TMPDIR": "/dev/shm"})  # a short path for its sockets
    if code != 0:
        raise SetUpFailed(f"the browser failed: {text[:400]}")
    return text


async def metrics(node, url="/metrics/cluster"):
    text = (await node.http("GET", url, timeout=10, as_text=True))[1]
    return {name: float(value) for name, value in re.findall(r"^streamlift_(\S+) (\S+)$", text or "", re.M)}


@standalone
async def monitoring(o):
    async with o.aside() as o:
        c, (watcher, victim, _) = o.c, o.c.nodes
        alone, replicated = await o.own_stream(1, [victim], recorded=False), await o.own_stream(3, recorded=False)

        async def shows(what, healthy, waiting, degraded):
            got = await metrics(watcher)
            wanted = {"cluster_healthy": healthy, "cluster_streams_waiting": waiting, "cluster_streams_degraded": degraded, "cluster_streams_lost": 0,
                      'cluster_streams{factor="1"}': 1, 'cluster_streams{factor="3"}': 1}
            o.finding(49, {name: got.get(name) for name in wanted} == wanted, f"{what}, the metrics are { {name: got.get(name) for name in wanted} }")
            text = await page(watcher)
            if healthy and "Append p99 is" in text:
                o.finding(49, o.slowest_post_seconds > SLOW_APPEND_SECONDS, f"the console calls appends slow, and the slowest took {o.slowest_post_seconds:.3f} s")
                await sleep(CONSOLE_WINDOW_SECONDS)
                text = await page(watcher)
            o.finding((49, 143), ("All is well" in text) == bool(healthy) and ("stream is unreachable" in text) == bool(waiting), f"{what}, the console says {re.sub('<.*?>', ' ', text)[:300]}")

        async def appends():
            return sum([(await metrics(node, "/metrics")).get("appends_total", 0) for node in c.nodes])
        await c.until(c.healthy, 20)
        before = await appends()
        for _ in range(10):
            await o.post(replicated, "x")
        await sleep(1.5)
        o.finding(49, (counted := await appends() - before) == 10, f"ten appends were counted as {counted}")
        await shows("with all well", 1, 0, 0)
        o.finding((49, 145), not (said := [line for node in c.nodes for line in open(node.log) if re.search("WARN|ERROR", line) and "--insecure" not in line]), f"a healthy node logged {said[:2]}")
        for words, code in ((("append", replicated, "x"), 0), (("append", replicated, "x", "--expect", 0), 3), (("stream", "delete", replicated, "--expect", 0), 3)):
            o.finding(49, (got := (await c.command(*words))[0]) == code, f"{words} exited with {got}")
        await victim.stop("TERM")
        o.finding(49, victim.child.returncode == 143, f"a clean stop exited with {victim.child.returncode}")
        await sleep(6.3)
        await shows("with a node down", 0, 1, 1)
        o.finding(49, (got := (await c.command("append", alone, "x", "--timeout", 2))[0]) in (1, 4), f"an append to a stream that is down exited with {got}")
        await o.restart(victim)
        await c.until(c.healthy, 20)
        log = open(c.members[0].log).read()
        o.finding(49, re.search(rf"Down: .*{victim}(?s:.*)Up: .*{victim}", log), "the registry's leader did not log that a node went down and came up")
        await c.members[0].stop()
        o.finding(49, (await metrics(watcher)).get("cluster_healthy") != 1 and "All is well" not in await page(watcher), "all was said to be well with the registry dead")


@episode
async def racing_deletions_for_good(o):
    """Several callers each delete for good at the end that they last saw, while another appends. Only the true end may be confirmed."""
    async def race(stream):
        ends, confirmed = [(await o.post(stream, "base"))[1].get("next_position", 0)], []

        async def append(node):
            for _ in range(5):
                status, reply = await node.http("POST", path(stream, "/events"), {"events": [{"data": 1}]})
                ends.append(reply["next_position"] if status == 200 else 0)

        async def delete(node):
            for _ in range(50):
                expected = max(ends)
                status, _ = await node.http("DELETE", path(stream, f"?for_good=true&expected_position={expected}"), timeout=11)
                if status != 409:
                    return confirmed.extend([expected] * (status == 200))
        await gather(append(o.node()), *map(delete, o.c.nodes))
        o.finding(52, all(end >= max(ends) for end in confirmed), f"deletions of {stream} for good were confirmed on condition that it ends at {confirmed}, and appends up to {max(ends)} were acknowledged")
    o.serial += 1
    for batch in range(10):
        await gather(*(race(f"own/{o.serial}/{batch}-{index}") for index in range(10)))


@episode
async def deletion_for_good_is_overtaken(o):
    """A deletion with a condition is refused for a moment, and its node pauses. The stream grows, and someone else deletes it."""
    c, (owner, paused) = o.c, o.random.sample(o.c.nodes, 2)
    stream = await o.own_stream(1, [owner], recorded=False)
    await o.post(stream, "known", via=[paused])
    await c.hide_from_registry([owner], "meta l4proto tcp reject with tcp reset")
    await sleep(1.5)
    first = ensure_future(paused.http("DELETE", path(stream, "?for_good=true&expected_position=2"), timeout=12))
    await sleep(0.3)
    paused.signal("STOP")
    await c.heal()
    appended, _ = await o.post(stream, "unseen", via=[owner])
    await c.ask("DELETE", path(stream, "?for_good=true&expected_position=3"), via=[owner])
    paused.signal("CONT")
    status, reply = await first
    o.finding(52, (appended, status) != (200, 200), f"{stream} acknowledged an event at position 2, and then confirmed a deletion on condition that it ends at 2: {reply}")


@episode
async def leader_dies_in_a_deletion_for_good(o):
    """The registry makes it just afterwards. Once anything has said "deleted", everything must."""
    c, stream = o.c, await o.own_stream(3, recorded=False)
    await o.post(stream, "next")
    leader = await o.leader_of(stream) or (await o.quorum(stream))[0]
    for member in c.members:
        member.set(flush_millis=400)
    deletion = ensure_future(leader.http("DELETE", path(stream, "?for_good=true&expected_position=2"), timeout=12))
    await sleep(0.25)
    await leader.stop()
    for member in c.members:
        member.set(flush_millis=0)
    await sleep(2)
    if (await c.ask("GET", path(stream)))[0] == 410:
        status, _ = await o.post(stream, "later", 5)
        o.finding(53, status != 200, f"{stream} was described as deleted, and then acknowledged an append")
    await deletion
