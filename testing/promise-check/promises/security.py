"""TLS, tokens and browsers."""
import asyncio, contextlib
from asyncio import gather, sleep
from cluster import launcher, now, read_head, run
from episodes import carve_out, episode, standalone
from load import path
from operating import page

ONE = {"events": [{"data": 1}]}
REVOKED_WITHIN_SECONDS = 1.5  # for "about half a second"
LEASE_SECONDS = 60


def bearing(token):
    return {"Authorization": token and f"Bearer {token}"}


async def answer_in_the_clear(server, port):
    with contextlib.suppress(OSError, asyncio.TimeoutError):
        reader, writer = await asyncio.open_connection(server.ip, port)
        writer.write(server.request("GET", "/v1/cluster"))
        try:
            return await asyncio.wait_for(reader.read(100), 2)
        finally:
            writer.close()
    return b""


@standalone
async def secured_cluster(o):
    async with o.aside(secure=True) as o:
        c, node = o.c, o.node()
        for server in c.servers:
            for port in (c.port, c.port + 1):
                o.finding(58, b" 200" not in (got := await answer_in_the_clear(server, port)), f"{server}:{port} answered in the clear: {got}")
                _, text = await run("openssl", "s_client", "-connect", f"{server.ip}:{port}", "-CAfile", f"{c.certs}/ca.pem", seconds=10)
                o.finding(58, "Verification: OK" in text and "BEGIN CERTIFICATE" in text, f"{server}:{port} does not speak TLS under the cluster's authority")
        await gather(o.post("chat/1", "open"), o.post("bank/1", "secret"))
        tokens = {}
        for right in ("read", "append", "admin"):
            tokens[right] = (await c.new_token(right, f"--{right}", "chat/"))["token"]
            for each, (status, _) in zip(c.nodes, await gather(*(n.http("GET", "/v1/cluster", headers=bearing(tokens[right])) for n in c.nodes))):
                o.finding(58, status in (200, 503), f"{each} answered {status} to a token that had just been made")
        await sleep(1)
        for prefix in ("chat/", "bank/"):
            stream = f"{prefix}1"
            for method, url, body, rights in (("GET", path(stream, "/events"), None, "read admin"), ("POST", path(stream, "/events"), ONE, "append admin"), ("GET", path(stream), None, "read append admin"),
                                              ("GET", path(stream, "/replicas"), None, "admin"), ("PUT", path(stream, "/retention"), {}, "admin"), ("POST", path(stream, "/truncate"), {"before": 0}, "admin"),
                                              ("DELETE", path(f"{prefix}2"), None, "admin"), ("POST", "/v1/waves", {"prefix": prefix, "factor": 3}, "admin"),
                                              ("POST", "/v1/waves", {"prefix": "", "factor": 3}, ""), ("POST", "/v1/waves", {"prefix": "chat", "factor": 3}, "")):
                for who, token in (*tokens.items(), ("no", None), ("a wrong", tokens["read"][:-4] + "AAAA")):
                    wanted = (401,) if who not in tokens else (200, 503, 504) if prefix == "chat/" and who in rights else (403,)
                    status, _ = await node.http(method, url, body, 11, bearing(token))
                    o.finding(58, status in wanted, f"{method} {url} with {who} token got {status}")
        ca, key = ("--tls", f"{c.certs}/ca.pem"), f"{c.dir}/chat.token"
        with open(key, "w") as file:
            file.write(tokens["admin"])
        o.finding(58, (await c.command("read", "chat/1", *ca, "--token-file", key))[0] == 0, "a good token could not read over the native port")
        for words in (("read", "bank/1", *ca), ("read", "bank/1", *ca, "--token-file", key), ("token", "create", "x", "--admin", "", *ca, "--token-file", key),
                      ("settings", "--default-factor", 2, *ca, "--token-file", key), ("node", "drain", "n1", *ca, "--token-file", key), ("read", "bank/1", "--tls", f"{c.certs}/r1")):
            o.finding(58, (await c.command(*words, "--timeout", 2))[0] != 0, f"{words} was served")
        script = ('import { KurrentDBClient } from "@kurrent/kurrentdb-client"; const client = KurrentDBClient.connectionString(process.argv[1]);'
                  'for await (const { event } of client.subscribeToStream(process.argv[2])) { console.log(event.data); process.exit(0); }')
        for stream, user, served in (("chat/1", f"u:{tokens['read']}@", True), ("bank/1", f"u:{tokens['read']}@", False), ("chat/1", "", False)):
            code, text = await run("env", "-C", "examples", "node", "--input-type=module", "-e", script, f"kurrentdb://{user}{node.ip}:{c.port + 1}?tlsCAFile={c.certs}/ca.pem", stream, seconds=15)
            o.finding(58, (code == 0) == served, f"a gRPC subscription to {stream} {'with' if user else 'without'} a token for chat/ exited with {code}: {text[-200:]}")
        await revoke(o, c.nodes)


async def revoke(o, nodes, harm=None):
    c, made = o.c, await o.c.new_token("doomed", "--read", "chat/")
    await sleep(1)
    token, tails = bearing(made["token"]), []
    for node in nodes:
        reader, writer = await node.connect()
        writer.write(node.request("GET", path("chat/1", "/events"), headers=token | {"Accept": "text/event-stream"}))
        o.finding(58, (await read_head(reader))[0] == 200, "a good token could not tail")
        tails.append((reader, writer))
    if harm:
        await harm()
    await c.command("token", "revoke", made["id"])
    await sleep(REVOKED_WITHIN_SECONDS)
    how = "that is cut off from the registry " if harm else ""
    for node, (reader, writer) in zip(nodes, tails):
        o.finding((59, 86) if harm else 59, (await node.http("GET", path("chat/1", "/events"), headers=token))[0] != 200, f"a node {how}served a token {REVOKED_WITHIN_SECONDS} s after it was revoked")
        try:
            await asyncio.wait_for(reader.readuntil(b"\r\n0\r\n\r\n"), 0.2)
        except asyncio.TimeoutError:
            o.finding(59, False, f"a node {how}did not end the tail of a revoked token")
        except (OSError, EOFError):
            o.finding(59, True)
        writer.close()


@carve_out
@standalone
async def revoking_beside_a_cut(o):
    async with o.aside(secure=True) as o:
        await o.post("chat/1", "open")
        node = (await o.quorum("chat/1"))[0]

        async def cut():
            await o.c.cut([node], o.c.members)
            node.leave()
        await revoke(o, [node], cut)


@carve_out
@standalone
async def revoking_beside_an_isolated_node(o):
    """One node reaches nobody, and after a revocation the others lose the registry. It must stop, and they must not."""
    async with o.aside(secure=True) as o:
        c, doomed, kept = o.c, await o.c.new_token("doomed", "--read", "chat/"), await o.c.new_token("kept", "--read", "chat/")
        isolated, others = c.nodes[0], c.nodes[1:]

        async def served(node, made):
            return (await node.http("GET", "/metrics", headers=bearing(made["token"])))[0] == 200
        for node in c.nodes:
            o.finding(58, await served(node, doomed) and await served(node, kept), "a good token was not served")
        await c.cut([isolated], others + c.members)
        isolated.leave()
        o.finding(59, (await c.command("token", "revoke", doomed["id"]))[0] == 0, "a token could not be revoked while one node was cut off")
        due = now() + LEASE_SECONDS
        await c.cut(others, c.members)
        await sleep(due - now())
        for node in c.nodes:
            o.finding(59, not await served(node, doomed), f"{node} served a token {LEASE_SECONDS} s after it was revoked")
        await sleep(5)
        for node in others:
            o.finding(29, await served(node, kept), f"{node} refused a good token though it reached most nodes")
        await c.heal()
        o.finding(31, await c.until(lambda: served(isolated, kept), 30), "a node that had been cut off did not take a good token again")


@episode
async def browsers_and_plain_servers(o):
    c, node, stream = o.c, o.node(), await o.own_stream(3, recorded=False)
    for kind in ("node", "registry"):
        for listen in (("--listen", "10.203.0.1:7900"), ("--listen", "127.0.0.1:7900", "--http", "0.0.0.0:7901")):
            code, _ = await run(launcher(), kind, "run", "--name", "open", "--data-dir", f"{c.dir}/disks/open", "--registry", "127.0.0.1:7900", *listen, seconds=15)
            o.finding(60, code, f"a plain {kind} ran with {listen} and no --insecure")
    for foreign in ({"Origin": "http://elsewhere.example"}, {"Origin": "null"}, {"Sec-Fetch-Site": "cross-site"}):
        for method, url, body, more in (("POST", path(stream, "/events"), ONE, {"Content-Type": "text/plain"}), ("POST", "/v1/waves", {"prefix": stream, "factor": 3}, {}),
                                        ("GET", path(f"{stream}-new", "/events"), None, {"Accept": "text/event-stream"})):
            o.finding(60, (got := (await node.http(method, url, body, 3, foreign | more))[0]) == 403, f"{method} {url} with {foreign} got {got}")
    markup = "<img id=planted src=x>"
    await o.post(stream, markup, type=markup, metadata=markup)
    async with o.quietly():
        text = await page(node, f"#/stream/{stream.replace('/', '%2F')}")
    o.finding(60, "&lt;img id=planted" in text and "<img id=\"planted" not in text, f"the console did not draw an event as text: {text[-300:]}")
