"""The usual load through faults, with the TypeScript client in the place of the Java client."""
import asyncio, subprocess
from busy import busy_aside, come_to_rest
from chaos import after, faults
from cluster import HERE
from episodes import heavy_standalone
from load import Load


class TypeScriptLoad(Load):
    async def connect(self):
        c, record = self.cluster, self.cluster.record
        c.record = lambda **entry: record(**entry, **({"typescript": True} if entry.get("via") == "java" else {}))
        self.java = await asyncio.create_subprocess_exec(*c.java_host.enter, "node", f"{HERE}/typescript.js", *(f"http://{node.ip}:{c.port + 1}" for node in c.nodes),
                                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(f"{c.dir}/typescript.log", "w"), limit=1 << 26)
        self.spawn(self.listen(self.java))
        self.spawn(self.watch_own_delays())

    async def change(self, stream, op, amount=None, expected=None, via=None):
        """Over HTTP, since this client's changes give no positions. A count is left out, since its tails are not told what that takes."""
        return await super().change(stream, "get" if op == "count" else op, amount, expected, self.random.choice(self.cluster.present() or self.cluster.nodes).name)


@heavy_standalone
async def typescript_through_faults(first):
    async with busy_aside(first, clients=TypeScriptLoad) as o:
        await faults(o, after(40), 1)
        await o.settle()
        await come_to_rest(o)
        await asyncio.gather(*map(o.load.read_back, list(o.load.created)))
