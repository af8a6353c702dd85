"""Waves of thousands of streams, most of which are idle and sealed. These are moved and stored in bulk, unlike the few of the mixed load."""
import itertools, json, os, uuid
from asyncio import gather, sleep
from cluster import SetUpFailed
from episodes import heavy_standalone
from waves import end_of, start

STREAMS = 20_000


class Crowd:
    """Knows what each position of each stream must hold."""

    def __init__(self, o):
        self.o, self.numbers, self.in_doubt, self.writing = o, itertools.count(), {}, True
        self.names = [f"crowd/{i}" for i in range(STREAMS)]
        self.known = {name: {at: f"{name} {at} {o.random.randbytes(60).hex()}" for at in range(300 if i % 200 == 0 else 1 + i % 4)} for i, name in enumerate(self.names)}

    async def load(self):
        with open(name := f"{self.o.c.dir}/disks/crowd.jsonl", "w") as file:
            file.writelines(json.dumps({"stream": stream, "time": "2024-05-01T09:30:00Z", "data": data}) + "\n" for stream, events in self.known.items() for data in events.values())
        if (answer := await self.o.c.command("import", name, "--unpaced"))[0] != 0:
            raise SetUpFailed(f"the streams were not imported: {answer}")

    async def keep_writing(self):
        o = self.o
        while self.writing:
            stream, data = self.names[int(STREAMS * o.random.random() ** 3)], next(self.numbers)
            end = max(self.known[stream]) + 1
            status, reply = await o.post(stream, data, seconds=5, id=str(uuid.uuid4()))
            if status == 200:
                o.finding((1, 11), reply["first_position"] >= end and reply["first_position"] not in self.known[stream], f"{stream} ended at {end} or later, and acknowledged {reply}")
                self.known[stream][reply["first_position"]] = data
            else:
                self.in_doubt[data] = stream
            await sleep(0.05)

    async def verify(self, when):
        o, name, wanted = self.o, f"{self.o.c.dir}/disks/export.jsonl", {stream: dict(events) for stream, events in self.known.items()}
        code, lines = await o.c.command("export", name, "--prefix", "crowd/", "--unpaced", seconds=180)
        if not o.finding(31, code == 0, f"{when}, the streams cannot all be read: {lines[-3:]}"):
            return
        got = {stream: [] for stream in wanted}
        for line in map(json.loads, open(name)):
            got[line["stream"]].append((line["position"], line["data"]))
        os.remove(name)

        def is_right(stream, events):
            sent = set(self.known[stream].values())
            return ([at for at, _ in events] == list(range(len(events))) and len({data for _, data in events}) == len(events)
                    and wanted[stream].items() <= set(events) and all(data in sent or self.in_doubt.get(data) == stream for _, data in events))
        wrong = [stream for stream, events in got.items() if not is_right(stream, events)]
        o.finding((1, 15), not wrong, f"{when}, {len(wrong)} streams are wrong, such as {[(s, got[s][-3:], sorted(wanted[s].items())[-3:]) for s in wrong[:2]]}")


async def harm_one(o):
    server, how = o.random.choice(o.c.servers), o.random.choice(("kill", "power", "pause", "cut"))
    server.set(undo=how == "power")
    await sleep(o.random.uniform(0.3, 1))
    if how == "pause":
        server.signal("STOP")
    elif how == "cut":
        await o.c.cut([server], o.random.sample(o.others(server, among=o.c.servers), 2))
    else:
        await server.stop()
    if how == "power":
        server.lose_unflushed_writes(o.random)
        server.reboot()
    await sleep(o.random.uniform(0, 3))
    return await o.settle()


@heavy_standalone
async def idle_streams_move_through_faults(o):
    """They grow to factor 3, and then shrink onto a copy that the first wave made, so that it is the one which is read."""
    async with o.aside(nodes=4) as o:
        c, crowd = o.c, Crowd(o)
        o.ids = {node: (await c.listed(node)).get("id") for node in c.nodes}
        await crowd.load()
        for factor, onto in ((3, []), (1, [o.node()])):
            crowd.writing, writers = True, gather(*(crowd.keep_writing() for _ in range(20)))
            try:
                wave = await start(o, "crowd/", factor, onto)
                for _ in range(3):
                    if (await c.ask("GET", wave))[1].get("state") == "running" and not await harm_one(o):
                        return
                if not o.finding(40, await end_of(o, wave, 180) == "done", f"a wave had not ended three minutes after the last fault: {await c.ask('GET', wave)}"):
                    return
            finally:
                crowd.writing = False
                await writers
            by_factor = (await c.status())["streams"]["by_factor"]
            o.finding(41, by_factor[str(factor)] == STREAMS, f"a wave to factor {factor} is done, and the streams are at {by_factor}")
            await crowd.verify(f"after a wave to factor {factor}")
