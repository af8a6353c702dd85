"""Backups in a bucket of SeaweedFS, which listens on the run's own loopback interface."""
import contextlib, json, os, secrets, shutil, signal, subprocess
from asyncio import ensure_future, sleep
from backups import save_in_a_storm_and_restore
from cluster import SetUpFailed, run
from episodes import episode

PORT = 23000 + 4 * secrets.randbelow(250)  # SeaweedFS names sockets in /tmp after its ports, so another run's must differ
PROMISE, ENDPOINT, BUCKET = 166, f"http://127.0.0.1:{PORT}", "backups"
IDENTITIES = {"identities": [{"name": "writer", "credentials": [{"accessKey": "writer", "secretKey": "secret"}], "actions": ["Admin", "Read", "Write", "List"]}]}


@contextlib.asynccontextmanager
async def seaweed(o, folder):
    os.mkdir(folder)
    with open(f"{folder}/identities.json", "w") as file:
        json.dump(IDENTITIES, file)
    server = subprocess.Popen(["weed", "server", "-s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0", "-volume.max=100",
                               "-master.volumeSizeLimitMB=64", "-volume.minFreeSpace=100MiB", f"-dir={folder}", f"-s3.config={folder}/identities.json",
                               *(f"-{part}.port={PORT + at}" for at, part in enumerate(("s3", "master", "volume", "filer"))),
                               "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"], cwd=folder, stdout=open(f"{folder}.log", "w"), stderr=subprocess.STDOUT)

    async def has_bucket():
        return (await run("curl", "--fail", "--silent", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "writer:secret", "-X", "PUT", f"{ENDPOINT}/{BUCKET}"))[0] == 0
    try:
        if not await o.c.until(has_bucket, 60, 1):
            raise SetUpFailed("SeaweedFS did not start")
        yield server
    finally:
        server.kill()
        server.wait()
        shutil.rmtree(folder)


def access(folder, secret):
    with open(f"{folder}/{secret}.keys", "w") as file:
        file.write(f"[default]\naws_access_key_id = writer\naws_secret_access_key = {secret}\n")
    return "--s3-endpoint", ENDPOINT, "--s3-credentials", file.name


async def keep_pausing(server, random):
    try:
        while True:
            await sleep(random.uniform(2, 8))
            server.send_signal(signal.SIGSTOP)
            await sleep(random.uniform(0.2, 2))
            server.send_signal(signal.SIGCONT)
    finally:
        server.send_signal(signal.SIGCONT)


@episode
async def backups_in_a_bucket(o):
    c, folder = o.c, f"{o.c.dir}/seaweed-{next(o.load.numbers)}"
    async with seaweed(o, folder) as server:
        options, saved = access(folder, "secret"), f"s3://{BUCKET}/storm"
        for place, keys, cause in ((saved, access(folder, "wrong"), "secret key"), ("s3://absent/storm", options, "no bucket")):
            code, lines = await c.command("backup", "create", place, *keys, "--prefix", "del/")
            o.finding(PROMISE, code == 1 and cause in str(lines), f"a backup with a wrong key or bucket exited with {code}: {lines}")
        pausing = ensure_future(keep_pausing(server, o.load.random))
        try:
            await save_in_a_storm_and_restore(o, saved, options, (PROMISE,))
        finally:
            pausing.cancel()
        code, lines = await c.command("backup", "create", f"{saved}/del", *options, "--prefix", "del/", "--full")
        o.finding(PROMISE, code == 0, f"a full backup exited with {code}: {lines[-3:]}")
        for command in ("prune", "verify"):
            code, text = await c.offline("backup", command, f"{saved}/del", *options)
            o.finding(PROMISE, code == 0, f"after a full backup, {command} exited with {code}: {text[-300:]}")
