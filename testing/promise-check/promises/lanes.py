"""Divides the cores into lanes. Each runs one sitting after another until the queue is empty."""
import asyncio, itertools, json, os, subprocess, sys, tempfile
import cluster, deck, upgrades
from cluster import HERE, UNSHARE, now

CORES_PER_LANE, GIB_PER_LANE = 5, 12


def count_lanes():
    with open("/proc/meminfo") as file:
        free_gib = next(int(line.split()[1]) for line in file if line.startswith("MemAvailable")) >> 20
    return max(1, min(len(os.sched_getaffinity(0)) // CORES_PER_LANE, free_gib // GIB_PER_LANE))


def divide(cores, lanes):
    return [cores[len(cores) * lane // lanes:len(cores) * (lane + 1) // lanes] for lane in range(lanes)]


async def run(directory, lanes, settings):
    began, numbers, queue = now(), itertools.count(1), deck.Queue(directory)
    os.mkdir(f"{directory}/build")
    await upgrades.install_this_build(f"{directory}/build")  # so that no edit of the sources reaches a run
    await cluster.sh("npm", "run", "--prefix", "examples", "postinstall")  # compiles the TypeScript client
    mount_point = tempfile.mkdtemp(prefix="promises-", dir="/tmp") if os.path.realpath(directory).startswith("/dev/shm/") else ""

    async def lane(name, cores):
        while dealt := queue.take(with_standalone=True):
            os.mkdir(folder := f"{directory}/{next(numbers):03}-{dealt[0] if dealt[0] in deck.STANDALONE else 'loaded'}")
            sitting = await asyncio.create_subprocess_exec("setpriv", "--pdeathsig", "KILL", "taskset", "-c", ",".join(map(str, cores)), *UNSHARE, sys.executable, "-B", f"{HERE}/sitting.py",
                                                           folder, mount_point, json.dumps(settings | {"first_episode": dealt}),
                                                           stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, limit=1 << 26)
            async for line in sitting.stdout:
                print(f"{(now() - began) / 60:5.1f} min  lane {name} {line.decode(errors='replace').rstrip()[:600]}", flush=True)
            await sitting.wait()
    try:
        await asyncio.gather(*itertools.starmap(lane, enumerate(divide(sorted(os.sched_getaffinity(0)), lanes), 1)))
    finally:
        if mount_point:
            os.rmdir(mount_point)
    print(f"{lanes} lanes took {(now() - began) / 60:.1f} minutes")
