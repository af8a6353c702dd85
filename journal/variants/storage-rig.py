"""Three nodes, each from a build of its own, under a load of the workload runner. Prints what each writes and spends."""
import argparse, atexit, collections, json, os, re, shutil, signal, subprocess, sys, time, urllib.request

p = argparse.ArgumentParser(description=__doc__)
for name, default in dict(builds='', dir='', streams=1_000_000, rate=200_000, seconds=60, window=10, loops=2, heap='12g', factor=3,
                          flags='', giants=0, giant_events=0, cap=0, disk=0, wave_at=20, most_gb=28.0, restart=0, jfr=0, hot=0).items():
    p.add_argument('--' + name.replace('_', '-'), default=default, type=type(default))
a = p.parse_args()
builds, started, nodes = a.builds.split(','), [], []
os.makedirs(a.dir)
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))


@atexit.register
def end():
    for each in started:
        each.kill()
        each.wait()
    for name in ['r'] + [f'n{i}' for i in range(len(builds))]:
        shutil.rmtree(f'{a.dir}/{name}', ignore_errors=True)


def start(build, name, flags, words):
    started.append(subprocess.Popen([build + '/bin/streamlift', *words.split()], env={**os.environ, 'STREAMLIFT_JAVA_OPTS': flags},
                                    stdout=open(f'{a.dir}/{name}.log', 'a'), stderr=subprocess.STDOUT))
    return started[-1]


def get(i, path):
    return opener.open(f'http://127.0.0.1:{7401 + 2 * i}{path}', timeout=10).read().decode()


def node(i):
    jfr = f'-XX:StartFlightRecording=settings=profile,delay={a.jfr}s,duration=20s,filename={a.dir}/n{i}.jfr' if a.jfr else ''
    return start(builds[i], f'n{i}', f'-Xmx{a.heap} -XX:ActiveProcessorCount={2 * a.loops + 1} {a.flags} {jfr}',
                 f'node run --name n{i} --zone z{i} --data-dir {a.dir}/n{i} --listen 127.0.0.1:{7400 + 2 * i} --loops {a.loops} '
                 f'--registry 127.0.0.1:7300' + ('' if a.giants else ' --no-warm-up') + (f' --fault-file {a.dir}/faults' if a.disk else ''))


def ready(i):
    for _ in range(1200):
        try:
            return get(i, '/readyz')
        except OSError:
            time.sleep(0.1)


def sample(i):
    c = collections.Counter(time=time.time())
    for name, value in re.findall(r'^streamlift_(\w+)(?:\{.*\})? (\S+)$', get(i, '/metrics'), re.M):
        c[name] += float(value)
    for task in os.listdir(f'/proc/{nodes[i].pid}/task'):
        try:
            at = f'/proc/{nodes[i].pid}/task/{task}/'
            kind = re.sub(r'^storage-|[-#\d]+$', '', open(at + 'comm').read().strip())
            kind = 'gc' if kind[0] == 'Z' else 'jit' if kind[:2] in ('C1', 'C2') else kind[:6]
            c['cpu ' + kind] += int(open(at + 'schedstat').read().split()[0]) / 1e3
        except OSError:
            pass
    c['rss'] = int(open(f'/proc/{nodes[i].pid}/statm').read().split()[1]) / 256
    return c


def show(label, old, new):
    seconds = new[0]['time'] - old[0]['time']
    appends = max(1, sum(n['appends_total'] - o['appends_total'] for o, n in zip(old, new)))
    per = seconds * 1e6 if a.giants else appends
    print(f'{label}: {appends / seconds:.0f} appends/s;', 'MB/s and ms/s' if a.giants else 'bytes and us an append')
    for i, (o, n) in enumerate(zip(old, new)):
        d = lambda key: (n[key] - o[key]) / per
        cpu = {key[4:]: d(key) * (1e3 if a.giants else 1) for key in n if key.startswith('cpu ') and key != 'cpu jit'}
        print(f' n{i} wrote {d("journal_written_bytes_total") + d("store_spilled_bytes_total") + d("store_merged_bytes_total"):.0f} = journal {d("journal_written_bytes_total"):.0f} ({d("journal_position_bytes"):.0f}) spill {d("store_spilled_bytes_total"):.0f}',
              f'merge {d("store_merged_bytes_total"):.0f} in {d("imported_bytes_total"):.0f} runs {n["store_state_runs"]:.0f}+{n["store_history_runs"]:.0f} rss {n["rss"]:.0f}',
              f'| {sum(cpu.values()):.1f}:', *(f'{key} {value:.2f}' for key, value in sorted(cpu.items()) if value > 0.015 * sum(cpu.values())), flush=True)


open(a.dir + '/faults', 'w').close()
start(builds[0], 'r', '-Xmx3g -XX:ActiveProcessorCount=4', f'registry run --create --name r --data-dir {a.dir}/r --registry 127.0.0.1:7300')
nodes += map(node, range(len(builds)))
list(map(ready, range(len(builds))))
time.sleep(1)
phase = dict(name='warmup', seconds=10, append_rate=min(a.rate, 60_000), zipf=0.5 if a.giants else 1.0, active_share=1, rank_shift=0, conditional_share=0, racers=1,
             create_share=0, read_rate=0, read_pages=1, cold_read_share=0, subscriptions=0, hot=[])
phases = [phase] + [dict(name=f'at{t}', seconds=a.window, append_rate=a.rate) for t in range(0, a.seconds, a.window)]
json.dump(dict(name='rig', seed=3, nodes=len(builds), factor=a.factor, streams=a.streams, stream_name='saturate/{i}', history=1,
               giants=[[(i + 0.5) / a.streams, a.giant_events] for i in range(a.giants)], event_bytes=426 if a.giants else 200, phases=phases, faults=[],
               actions=[dict(at=10 + a.wave_at, do='wave', factor=3, select=[0, a.giants / a.streams], new_node_share=0)] if a.giants else []), open(a.dir + '/w.json', 'w'))
common = f'{a.dir}/w.json --nodes {len(builds)} --connect 127.0.0.1:7400'
began = time.time()
assert start(builds[0], 'load', '-Xmx8g', 'workload preload ' + common).wait() == 0
print(f'preloaded in {time.time() - began:.0f} s', flush=True)
open(a.dir + '/faults', 'w').write(f'disk-mib-per-second={a.disk}\n')
first = int(time.time()) + 6
pace = '' if not a.cap else '--no-pacing' if a.cap < 0 else f'--no-pacing --cap-mib {a.cap}'
load = start(builds[0], 'load', '-Xmx8g', f'workload run {common} --preloaded --start-at {first} --report {a.dir}/r.json {pace}')
samples = []
for t in range(0, a.seconds + 1, a.window):
    time.sleep(max(0, first + 10 + t - time.time()))
    samples.append([sample(i) for i in range(len(builds))])
    if t:
        show(f'to {t}', *samples[-2:])
    if int(subprocess.run(['du', '-sb', a.dir], capture_output=True).stdout.split()[0]) > a.most_gb * 1e9:
        load.kill()
        break
show('in all', samples[0], samples[-1])
if a.restart:
    load.kill()
    for i in range(len(builds)):
        nodes[i].kill()
        nodes[i].wait()
    began, a.jfr = time.time(), 0
    nodes[:] = map(node, range(len(builds)))
    waiting = set(range(len(builds)))
    while waiting and time.time() - began < 60:
        time.sleep(0.1)
        for i in [i for i in waiting if open(f'{a.dir}/n{i}.log').read().count('Serving as') > 1]:
            print(f'n{i} served {time.time() - began:.1f} s after its start', flush=True)
            waiting.remove(i)
elif load.wait() >= 0:
    report = json.load(open(a.dir + '/r.json'))
    print('passed', report['passed'], *(f'wave {w["seconds"]:.1f} s {w["bytes_copied"] / 1e6:.0f} MB p99 {w["append_ms"]["p99"]:.1f}' for w in report['waves']))
    for name, each in [(name, each) for name, each in report['phases'].items() if 'append_ms' in each]:
        print(f' {name} {each["achieved_per_second"]["appends"]:.0f}/s p50 {each["append_ms"]["p50"]:.1f} p99 {each["append_ms"]["p99"]:.1f} failed {each["failed"]}',
              f'lag {each["runner_lag_ms"]["p99"]:.1f} stolen {100 * each.get("median_stolen_share", 0):.1f}')
