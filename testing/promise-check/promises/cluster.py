"""Real processes, each with a network namespace, a disk and a clock of its own, and the ways to harm them."""
import asyncio, collections, contextlib, json, mmap, os, re, shutil, signal, ssl, struct, subprocess, sys, time

HERE = os.path.dirname(os.path.abspath(__file__))
now = time.monotonic
CONTROLS = ("clock_seconds", "flush_millis", "flush_stalls", "flush_fails", "undo")
UNSHARE = ["unshare", *([] if os.getuid() == 0 else ["-r"]), "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
Write = collections.namedtuple("Write", "serial offset size_before length old")


class SetUpFailed(Exception):
    """The harness could not do what it meant to. It says nothing about the system."""


class MissedItsMoment(SetUpFailed):
    """By chance, a fault did not bring about the state that its episode is to examine."""


def prepare():
    """Builds and installs what a run needs, while there is still a network. Exits 2 if it cannot."""
    if missing := [tool for tool in ("unshare", "nsenter", "ip", "nft", "gcc", "node", "npm") if not shutil.which(tool)]:
        print("set-up failed: needs", *missing)
        sys.exit(2)
    if subprocess.run([*UNSHARE, "true"]).returncode:
        print("set-up failed: cannot make namespaces; run as root")
        sys.exit(2)
    if subprocess.run([launcher(), "classpath"], stdout=subprocess.DEVNULL).returncode:
        sys.exit(2)
    for folder in (os.path.dirname(HERE), "examples"):
        if not os.path.exists(f"{folder}/node_modules") and subprocess.run(["npm", "install", "--silent", "--no-package-lock"], cwd=folder).returncode:
            print("set-up failed: cannot install the KurrentDB client")
            sys.exit(2)


def isolate():
    """Runs this program again in namespaces of its own. Every process, mount and link that it makes ends with it."""
    if not os.environ.get("PROMISES_ISOLATED"):
        prepare()
        os.execvpe("unshare", [*UNSHARE, sys.executable, "-B", *sys.argv], os.environ | {"PROMISES_ISOLATED": "1"})


def launcher():
    path = os.environ.get("STREAMLIFT") or os.path.abspath("bin/streamlift")
    if not os.path.exists(path):
        print("set-up failed: run this from the top of a checkout")
        sys.exit(2)
    return path


def find_java():
    for home in [os.environ.get("JAVA_HOME", ""), *(f"/usr/lib/jvm/{name}" for name in os.listdir("/usr/lib/jvm"))]:
        if os.path.exists(f"{home}/release") and any(f'JAVA_VERSION="{v}' in open(f"{home}/release").read() for v in range(25, 40)):
            return f"{home}/bin/java"
    raise SetUpFailed("no JDK 25")


async def sh(*words, stdin=None):
    child = await asyncio.create_subprocess_exec(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    out = (await child.communicate((stdin or "").encode()))[0].decode()
    if child.returncode:
        raise SetUpFailed(f"{' '.join(words)}: {out}")
    return out


async def run(*words, seconds=60, env=None):
    """Returns the exit code, or None if it had to be killed, and the output."""
    child = await asyncio.create_subprocess_exec(*map(str, words), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                                 env=os.environ | (env or {}), start_new_session=True)
    try:
        out = (await asyncio.wait_for(child.communicate(), seconds))[0]
        return child.returncode, out.decode(errors="replace")
    except asyncio.TimeoutError:
        os.killpg(child.pid, signal.SIGKILL)
        return None, "timed out"


def lose_the_last(file, writes, random):
    """The writes from a random one on are lost whole."""
    lost = writes[random.choice((0, 0, random.randint(0, len(writes)))):]
    for write in reversed(lost):
        length = min(write.size_before, os.fstat(file.fileno()).st_size)
        os.pwrite(file.fileno(), write.old, write.offset)
        file.truncate(length)
    return len(lost)


def lose_sectors(file, writes, random):
    """Each sector loses its writes from a random one on. Where the file had grown, it then reads as zeros."""
    sector, length = random.choice((512, 4096)), os.fstat(file.fileno()).st_size
    first_lost = collections.defaultdict(lambda: random.choice((0, len(writes), random.randint(0, len(writes)))))
    for index, write in reversed(list(enumerate(writes))):
        old, end = write.old.ljust(write.length, b"\0"), write.offset + write.length
        for number in range(write.offset // sector, -(-end // sector)):
            start = max(write.offset, number * sector)
            if index >= first_lost[number]:
                os.pwrite(file.fileno(), old[start - write.offset:(number + 1) * sector - write.offset], start)
    file.truncate(min(length, random.choice((length, random.choice(writes).size_before))))
    return len(writes)


def hurry(pid):
    """A killed process lasts until each thread has had a turn, and on busy cores the compiler's, which have a low priority, wait for seconds."""
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                os.setpriority(os.PRIO_PROCESS, int(thread), -10)


def may_match(rule, source):
    """A rule that lists no sources, or only those that it spares, is about all servers."""
    return "saddr" not in rule or "saddr !=" in rule or source in re.findall(r"[\d.]+", rule)


class Host:
    """A network namespace on the bridge."""

    def __init__(self, name, number):
        self.name, self.ip, self.link, self.rules = name, f"10.203.0.{number}", f"v{number}", []

    def __repr__(self):
        return self.name

    async def plug_in(self):
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 86400"], stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.enter = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        await sh("ip", "link", "add", self.link, "type", "veth", "peer", "name", "eth0", "netns", str(self.holder.pid))
        await sh("ip", "link", "set", self.link, "master", "br0", "up")
        await sh(*self.enter, "ip", "-batch", "-", stdin=f"addr add {self.ip}/24 dev eth0\nlink set eth0 up\nlink set lo up\n")

    async def unplug(self):
        await sh("ip", "link", "del", self.link)
        await sh("ip", "neigh", "flush", "to", self.ip)
        self.holder.kill()
        self.holder.wait()

    async def filter(self, *rules, replace=False):
        """Adds rules for the packets that arrive here."""
        self.rules = [*([] if replace else self.rules), *rules]
        text = "flush ruleset\ntable ip f {\nchain i {\ntype filter hook input priority 0;\n" + "\n".join(self.rules) + "\n}\n}\n"
        await sh(*self.enter, "nft", "-f", "-", stdin=text)


class Server(Host):
    def __init__(self, cluster, name, number, folder=None):
        super().__init__(name, number)
        self.cluster, self.kind, self.zone = cluster, "node" if name[0] == "n" else "registry", "abc"[number % 3]
        self.disk, self.log = f"{cluster.dir}/disks/{folder or name}", f"{cluster.dir}/{folder or name}.log"
        self.memory, self.heap_mib, self.log_start = f"{self.disk}.shm", 600, 0  # the first is its machine's /dev/shm
        self.data, self.child, self.may_exit, self.idle, self.absence = f"{self.disk}/data", None, False, [], None

    async def filter(self, *rules, replace=False):
        began = now()
        await super().filter(*rules, replace=replace)
        self.cluster.record(t="filter", who=self.name, harms=[server.name for server in self.cluster.servers if any(may_match(rule, server.ip) for rule in self.rules)], t0=began, t1=now())

    async def install(self):
        await self.plug_in()
        os.makedirs(self.disk)
        os.makedirs(self.memory)
        await sh("mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", self.disk)
        with open(f"{self.disk}.control", "w+b") as file:
            file.truncate(8 * len(CONTROLS))
            self.control = mmap.mmap(file.fileno(), 0)

    def set(self, **values):
        if values.get("clock_seconds") or ("clock_seconds" in values and any(self.control[:8])):
            self.cluster.record(t="clock", who=self.name, seconds=values["clock_seconds"], t0=now())
        for name, value in values.items():
            struct.pack_into("q", self.control, 8 * CONTROLS.index(name), int(value))
        self.cluster.say(f"{self}: {values}")

    @property
    def running(self):
        return self.child is not None and self.child.poll() is None

    def reboot(self):
        """The machine of a process that has ended forgets its memory, and with it the proof that its disk is not old."""
        self.cluster.say(f"{self}'s machine reboots")
        shutil.rmtree(self.memory)
        os.mkdir(self.memory)

    def start(self, *flags):
        c = self.cluster
        if c.rebooting:
            self.reboot()
        c.say(f"start {self}", *flags)
        c.record(t="start", who=self.name, t0=now())
        self.leave()
        self.still_since = None
        flags += ("--zone", self.zone, "--loops", str(1 + int(self.name[1:]) % 2), "--no-warm-up") if self.kind == "node" else ()
        flags += ("--tls", f"{c.certs}/{self.name}") if c.certs else ("--insecure",)
        machine = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"', self.memory]
        env = os.environ | {"STREAMLIFT_JAVA_OPTS": f"-Xmx{self.heap_mib}m {c.java_options}", "LD_PRELOAD": f"{c.dir}/disks/shim.so",
                            "SHIM_CONTROL": f"{self.disk}.control", "SHIM_DISK": self.disk, "SHIM_UNDO": f"{self.disk}.undo"}
        with open(self.log, "a") as log:
            self.log_start = log.tell()
            self.child = subprocess.Popen([*self.enter, *machine, c.release, self.kind, "run", "--name", self.name, "--data-dir", self.data,
                                           "--listen", f"{self.ip}:{c.port}", "--http", f"{self.ip}:{c.port + 1}", "--registry", c.addresses(c.members), *flags],
                                          env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.may_exit = False

    async def serving(self, seconds=60):
        deadline = now() + seconds
        while now() < deadline and self.running:
            if (await self.http("GET", "/healthz", timeout=1))[0] == 200:
                self.arrive()
                return True
            await asyncio.sleep(0.05)
        return False

    def leave(self):
        """From now until arrive(), this process owes nobody an answer."""
        self.absence = self.absence or now()

    def arrive(self):
        if self.absence:
            self.cluster.record(t="absent", who=self.name, t0=self.absence, t1=now())
        self.absence = None

    def signal(self, name):
        self.cluster.say(f"SIG{name} {self}")
        if name == "CONT":
            self.arrive()
        else:
            self.leave()
        self.still_since = {"CONT": None, "TERM": None}.get(name, self.still_since or now())
        self.may_exit |= name in ("KILL", "TERM")
        if self.running:
            self.child.send_signal(getattr(signal, f"SIG{name}"))
            if name == "KILL":
                hurry(self.child.pid)

    async def stop(self, name="KILL", seconds=30):
        self.signal(name)
        if not await self.exited(seconds):
            self.cluster.finding(31, False, f"{self} had not ended {seconds} s after SIG{name}")
            await self.stop()

    async def exited(self, seconds):
        deadline = now() + seconds
        while self.running and now() < deadline:
            await asyncio.sleep(0.01)
        if not self.running:
            while self.idle:
                self.idle.pop()[1].close()
        return not self.running

    def last_words(self):
        """Of its latest process only."""
        lines = open(self.log, "rb").read()[self.log_start:].decode(errors="replace").splitlines()
        return next((line for line in reversed(lines[-40:]) if "Stopping" in line), lines[-1] if lines else "")[:400]

    def lose_unflushed_writes(self, random):
        """After a kill: takes back writes that no flush covered. Half the time it tears them. Returns how many it touched."""
        notes, at, pending = open(f"{self.disk}.undo", "rb").read(), 0, {}
        while at + 48 <= len(notes):
            serial, inode, offset, size, written, length = struct.unpack_from("6q", notes, at)
            old, at = notes[at + 48:at + 48 + length], at + 48 + length
            if offset < 0:
                pending[inode] = [write for write in pending.get(inode, []) if write.serial > serial]
            elif len(old) == length:
                pending.setdefault(inode, []).append(Write(serial, offset, size, written, old))
        lost, take_back = 0, random.choice((lose_the_last, lose_sectors))
        self.set(undo=0)
        os.remove(f"{self.disk}.undo")
        for path in (f"{top}/{name}" for top, _, names in os.walk(self.data) for name in names):
            if writes := pending.pop(os.stat(path).st_ino, None):
                with open(path, "r+b", buffering=0) as file:
                    lost += take_back(file, writes, random)
        self.cluster.say(f"{self}: {take_back.__name__} of {lost} writes")
        return lost

    async def copy_disk(self):
        """Copies the directory as of one instant."""
        copy = f"{self.cluster.dir}/disks/{self}-{now():.3f}"
        self.signal("STOP")
        await sh("cp", "-a", self.data, copy)
        self.signal("CONT")
        return copy

    async def swap_disk(self, copy=None):
        """Puts in a copy, or an empty directory, and returns where the present one went."""
        removed = f"{self.cluster.dir}/disks/{self}-{now():.3f}-removed"
        self.cluster.say(f"{self} gets {'another' if copy else 'an empty'} disk")
        await sh("mv", self.data, removed)
        await (sh("mv", copy, self.data) if copy else sh("mkdir", self.data))
        return removed

    def connect(self):
        return asyncio.open_connection(self.ip, self.cluster.port + 1, ssl=self.cluster.tls)

    def request(self, method, path, body=None, headers=None):
        """The bytes of a request. A header that is None is left out."""
        data = b"" if body is None else body if isinstance(body, bytes) else json.dumps(body).encode()
        token = self.cluster.token
        headers = {"Host": self.ip, "Content-Length": len(data), "Authorization": token and f"Bearer {token}"} | (headers or {})
        return "".join([f"{method} {path} HTTP/1.1\r\n", *(f"{name}: {value}\r\n" for name, value in headers.items() if value is not None), "\r\n"]).encode() + data

    async def http(self, method, path, body=None, timeout=6, headers=None, as_text=False, on_resend=lambda: None):
        """As `once`. A change that is refused for want of a condition is sent with it, and again after each conflict until the timeout has passed."""
        deadline = now() + timeout
        status, reply = await self.once(method, path, body, timeout, headers, as_text)
        if as_text or status != 400 or reply.get("error") != "condition_required":
            return status, reply
        while now() < deadline:
            if method == "PUT":
                conflict, request = "wrong_epoch", (path, body | {"expected_epoch": reply["epoch"]})
            else:
                conflict, request = "wrong_position", (f"{path}{'&' if '?' in path else '?'}expected_position={reply['next_position']}", body)
            on_resend()
            status, reply = await self.once(method, *request, timeout, headers)
            if reply.get("error") != conflict:
                return status, reply
        return 503, {"error": "refused", "message": "the check gave up, since every attempt was refused for its condition"}

    async def once(self, method, path, body=None, timeout=6, headers=None, as_text=False):
        """Returns the status and the JSON. The status is "unsent" or "silent" if there was no answer, and "broken" if the connection broke."""
        writer, sent = None, False

        async def exchange():
            nonlocal writer, sent
            while self.idle and (self.idle[-1][0].at_eof() or now() - self.idle[-1][2] > 20):
                self.idle.pop()[1].close()
            reader, writer = self.idle.pop()[:2] if self.idle else await self.connect()
            sent = True
            writer.write(self.request(method, path, body, headers))
            status, answered = await read_head(reader)
            text = b"".join([part async for part in read_body(reader, answered)])
            if answered.get("connection") != "close" and not self.cluster.certs and self.kind == "node" and len(self.idle) < 64:
                self.idle.append((reader, writer, now()))
                writer = None
            try:
                return status, text.decode(errors="replace") if as_text else json.loads(text)
            except ValueError:
                return status, {"error": "not JSON", "message": text[:200].decode(errors="replace")}

        try:
            return await asyncio.wait_for(exchange(), timeout)
        except asyncio.TimeoutError:
            return "silent" if sent else "unsent", {}
        except (OSError, EOFError):
            return "broken" if sent else "unsent", {}
        finally:
            if writer:
                writer.close()


async def read_head(reader):
    lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
    return int(lines[0].split()[1]), dict(line.split(": ", 1) for line in lines[1:] if ": " in line)


async def read_body(reader, headers):
    if "content-length" in headers:
        yield await reader.readexactly(int(headers["content-length"]))
    elif "transfer-encoding" in headers:
        while size := int(await reader.readuntil(b"\r\n"), 16):
            yield (await reader.readexactly(size + 2))[:-2]
        await reader.readuntil(b"\r\n")
    else:
        yield await reader.read()


class Cluster:
    def __init__(self, directory, port, nodes=5, members=3, verbose=False, beside=None):
        """A cluster `beside` another uses that one's bridge, and has its findings recorded there."""
        self.dir, self.port, self.verbose, self.began = directory, port, verbose, now()
        self.complained, self.file = {}, open(f"{directory}/record.jsonl", "w")
        first_address = 10 if not beside else 209 if beside.beside else 109
        self.members = [Server(self, f"r{i + 1}", first_address + i) for i in range(members)]
        self.nodes = [Server(self, f"n{i + 1}", first_address + 11 + i) for i in range(nodes)]
        self.servers, self.java_host = self.members + self.nodes, beside.java_host if beside else Host("java", 2)
        self.named = {server.name: server for server in self.servers}
        self.release, self.java_options = launcher(), f"-XX:-UsePerfData -Djava.io.tmpdir={directory}/disks"
        self.newest = True  # whether every server has always run this build, and so takes its newest requests
        self.beside, self.rebooting, self.certs, self.tls, self.token = beside, False, None, None, None
        self.record(t="begin", t0=self.began, wall=time.time() - now())
        if beside:
            self.finding, self.say = beside.finding, lambda *words, loud=False: beside.say("aside:", *words, loud=loud)

    def record(self, **entry):
        self.file.write(json.dumps(entry, separators=(",", ":")) + "\n")

    def say(self, *words, loud=False):
        text = " ".join(map(str, words))
        self.record(t="note", t0=now(), text=text)
        if loud or self.verbose:
            print(f"{now() - self.began:7.1f}  {text}", flush=True)

    def finding(self, promises, held, text=""):
        """Records what the operator saw of one promise, or of a tuple of them."""
        for promise in promises if isinstance(promises, tuple) else (promises,):
            self.record(t="finding", promise=promise, held=bool(held), text=text, t0=now())
            if not held:
                self.say(f"  promise {promise} is broken: {text}", loud=now() - self.complained.get(promise, -9) > 5)
                self.complained[promise] = now()
        return held

    def trial(self, promise):
        """Records a fault by which that promise says that nothing is lost. The answers that follow judge it."""
        self.record(t="trial", promise=promise, t0=now())

    def addresses(self, servers):
        return ",".join(f"{server.ip}:{self.port}" for server in servers)

    async def secure(self):
        """While no server runs."""
        self.certs = f"{self.dir}/certs"
        await self.create_certificates(self.certs)
        self.tls = ssl.create_default_context(cafile=f"{self.certs}/ca.pem")

    async def create_certificates(self, folder):
        await sh(launcher(), "certs", "create", "--dir", folder, "--registry", *(f"{m}={m.ip}" for m in self.members), "--node", *(f"{n}={n.ip}" for n in self.nodes))

    async def new_token(self, name, *grants):
        code, lines = await self.command("token", "create", name, *grants)
        if code:
            raise SetUpFailed(f"no token: {lines}")
        return lines[-1]

    async def up(self):
        os.makedirs(f"{self.dir}/disks", exist_ok=True)
        await sh("mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", f"{self.dir}/disks")
        await sh("gcc", "-O2", "-shared", "-fPIC", "-o", f"{self.dir}/disks/shim.so", f"{HERE}/shim.c", "-ldl")
        if not self.beside:
            await sh("ip", "-batch", "-", stdin="link set lo up\nlink add br0 type bridge\naddr add 10.203.0.1/24 dev br0\nlink set br0 address 02:00:00:00:00:01 up\n")
            await sh("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
            await self.java_host.plug_in()
        await asyncio.gather(*(server.install() for server in self.servers))
        for server in self.servers:
            server.start(*(["--create"] if server.kind == "registry" else []))
        if not all(await asyncio.gather(*(server.serving(120) for server in self.servers))):
            raise SetUpFailed("the cluster did not start")
        if self.certs:
            self.token = (await self.new_token("admin", "--admin", ""))["token"]
        if self.nodes and not await self.until(self.healthy, 60):
            raise SetUpFailed("the cluster did not become healthy")

    async def down(self):
        """The record stays open."""
        if not os.path.ismount(f"{self.dir}/disks"):
            return
        await asyncio.gather(*(server.stop() for server in self.servers))
        for server in self.servers:
            await server.unplug()
        await sh("umount", "-lR", f"{self.dir}/disks")

    async def cut(self, some, others, rule="drop"):
        """No packet passes between the two groups."""
        self.say(f"cut {some} from {others}")
        await asyncio.gather(*(host.filter(f"ip saddr {{ {', '.join(other.ip for other in far)} }} {rule}")
                               for near, far in ((some, others), (others, some)) if far for host in near))

    async def hide_from_registry(self, nodes, rule="drop"):
        """Also takes the greeting, "SLFT" with role 2, by which they would have a peer relay them. So the cluster must be plain."""
        greeting = f"ip saddr {{ {', '.join(node.ip for node in nodes)} }} tcp dport {self.port} @ih,64,32 0x534c4654 @ih,104,8 2"
        await asyncio.gather(*(peer.filter(f"{greeting} {rule}") for peer in self.nodes))
        await self.cut(nodes, self.members, rule)

    async def heal(self):
        if harmed := [host for host in (*self.servers, self.java_host) if host.rules]:
            self.say("the network is whole")
            await asyncio.gather(*(host.filter(replace=True) for host in harmed))

    def present(self):
        return [node for node in self.nodes if node.running and not node.absence]

    async def ask(self, method, path, body=None, seconds=20, via=None):
        """Tries one node after another until the answer is final."""
        deadline, turn = now() + seconds, int(now() * 1000)
        while True:
            nodes, turn = via or self.present() or self.nodes, turn + 1
            status, reply = await nodes[turn % len(nodes)].http(method, path, body, timeout=min(11, max(2.5, deadline - now())))
            if (isinstance(status, int) and status < 500) or now() > deadline:
                return status, reply
            await asyncio.sleep(0.05)

    async def status(self, seconds=10):
        status, reply = await self.ask("GET", "/v1/cluster", seconds=seconds)
        return reply if status == 200 else {"healthy": False, "nodes": [], "registry": [], "streams": {}, "error": reply}

    async def healthy(self):
        return (await self.status(2))["healthy"]

    async def listed(self, node):
        return next((n for n in (await self.status())["nodes"] if n["name"] == node.name and n["state"] != "retired"), {})

    async def registry_leader(self):
        return self.named[next((m["name"] for m in (await self.status())["registry"] if m["leader"]), "r1")]

    async def until(self, condition, seconds, every=0.05):
        deadline = now() + seconds
        while not (answer := await condition()) and now() < deadline:
            await asyncio.sleep(every)
        return answer

    async def offline(self, *words):
        """Runs a command that needs no cluster, and returns its exit code and its text."""
        return await run(launcher(), *words, seconds=120, env={"STREAMLIFT_JAVA_OPTS": f"-Xmx600m {self.java_options}"})

    async def command(self, *words, seconds=90):
        """Runs the command line, and returns its exit code and its lines of JSON, or else its text."""
        child = await asyncio.create_subprocess_exec(launcher(), *map(str, words), "--json", "--connect", self.addresses(self.present() or self.nodes),
                                                     *(["--tls", f"{self.certs}/operator"] if self.certs and "--tls" not in words else []),
                                                     env=os.environ | {"STREAMLIFT_JAVA_OPTS": f"-Xmx300m {self.java_options}"},
                                                     stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        try:
            lines = (await asyncio.wait_for(child.communicate(), seconds))[0].decode().splitlines()
        except asyncio.TimeoutError:
            child.kill()
            return None, ["timed out"]
        self.say("streamlift", *words, "->", child.returncode, " ".join(lines[-1:])[:300])
        return child.returncode, [json.loads(line) if line.startswith("{") else line for line in lines]
