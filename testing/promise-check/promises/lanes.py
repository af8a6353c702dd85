"""Divides the cores into lanes. Each runs one sitting after another until the queue is empty."""
import asyncio, collections, itertools, json, os, subprocess, sys, tempfile
import cluster, deck, upgrades
from cluster import HERE, UNSHARE, now

LARGE_CORES, SMALL_CORES, CORES_PER_SMALL_LANE = 5, 3, 16  # With that share, both kinds of lane end at about the same time.
LARGE_GIB = 12
SILENT_SECONDS = 1500  # after which a sitting has hung beyond the reach of its own time limits
Lane = collections.namedtuple("Lane", "cores is_small")


def free_gib():
    with open("/proc/meminfo") as file:
        return next(int(line.split()[1]) for line in file if line.startswith("MemAvailable")) >> 20


def divide(cores, gib, count=None):
    """A small lane plays only light episodes. With `count`, there are that many lanes, which all play any."""
    small = 0 if count else len(cores) // CORES_PER_SMALL_LANE
    rest = cores[small * SMALL_CORES:]
    large = count or max(1, min(len(rest) // LARGE_CORES, gib // LARGE_GIB))
    return ([Lane(rest[len(rest) * at // large:len(rest) * (at + 1) // large], False) for at in range(large)]
            + [Lane(cores[at * SMALL_CORES:(at + 1) * SMALL_CORES], True) for at in range(small)])


async def run(directory, lanes, settings):
    began, numbers, queue = now(), itertools.count(1), deck.Queue(directory)
    os.mkdir(f"{directory}/build")
    await upgrades.install_this_build(f"{directory}/build")  # so that no edit of the sources reaches a run
    await cluster.sh("npm", "run", "--prefix", "examples", "postinstall")  # compiles the TypeScript client
    mount_point = tempfile.mkdtemp(prefix="promises-", dir="/tmp") if os.path.realpath(directory).startswith("/dev/shm/") else ""

    async def run_lane(name, lane):
        while dealt := (None if lane.is_small else queue.take("loaded", "heavy")) or queue.take("light"):
            os.mkdir(folder := f"{directory}/{next(numbers):03}-{dealt[0] if dealt[0] in deck.STANDALONE else 'loaded'}")
            sitting = await asyncio.create_subprocess_exec("setpriv", "--pdeathsig", "KILL", "taskset", "-c", ",".join(map(str, lane.cores)), *UNSHARE, sys.executable, "-B", f"{HERE}/sitting.py",
                                                           folder, mount_point, json.dumps(settings | {"first_episode": dealt}),
                                                           stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, limit=1 << 26)
            try:
                while line := await asyncio.wait_for(sitting.stdout.readline(), SILENT_SECONDS):
                    print(f"{(now() - began) / 60:5.1f} min  lane {name} {line.decode(errors='replace').rstrip()[:600]}", flush=True)
            except TimeoutError:
                sitting.kill()
            await sitting.wait()
    try:
        await asyncio.gather(*itertools.starmap(run_lane, enumerate(lanes, 1)))
    finally:
        if mount_point:
            os.rmdir(mount_point)
    print(f"{len(lanes)} lanes took {(now() - began) / 60:.1f} minutes")
