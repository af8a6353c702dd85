#!/usr/bin/env python3
"""What a wave costs three nodes, by kind of thread. See journal/what-a-move-costs-a-node.md.

    wave-cost.py APP DIR [NAME=VALUE...]

APP is a directory with a build's jars, such as the one in cli/target/builds. It needs JAVA_HOME, and 110 ports from 7300 on. Under a load like Hearthline's, it moves
short streams and then long ones, and subtracts what the nodes use with no wave. With perf=1 it also profiles each phase.
With packets=1 it counts packets, which needs a network namespace of its own. With jfr=1 it records allocations.
With solo=1 only the first node is measured, and the others save the cores of their compilers.
"""
import atexit, collections, json, os, re, shutil, signal, subprocess, sys, time, urllib.request

APP, DIR = sys.argv[1:3]
OPTIONS = dict(streams=120000, giants=6, giant_events=100000, appends=4500, tails=30000, warm=20, rest=8, short=20, long=8, perf=0, jfr=0, mixed=0, loops=1, solo=0, hot=0, seed=79, port=7300, packets=0)
OPTIONS.update((name, int(value)) for name, value in (word.split('=') for word in sys.argv[3:]))
globals().update({name.upper(): value for name, value in OPTIONS.items()})
JAVA = os.environ['JAVA_HOME'] + '/bin/'
FLAGS = f'--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+UseCompactObjectHeaders -Djava.library.path={APP}/native -cp {APP}/*'.split()
SERVER = ('-XX:+UseZGC -Xmx5g -XX:-UseDynamicNumberOfCompilerThreads -XX:MaxInlineLevel=6 -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 '
          '-XX:InitialRAMPercentage=0 -XX:ZCollectionIntervalMinor=15 -XX:ZUncommitDelay=20 -XX:-ZProactive -XX:ActiveProcessorCount=4 '
          + '-XX:TLABSize=64k -XX:-ResizeTLAB ' * JFR
          + '-XX:+PreserveFramePointer -XX:-MethodFlushing ' * PERF + os.environ.get('JVM', '')).split()
RUNNER = '-XX:+UseZGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch -XX:-ZUncommit -XX:ActiveProcessorCount=4'.split()
KINDS = {'shard': 'loop', 'history': 'channel', 'storage-journal': 'journal', 'storage-backgro': 'read', 'storage-reader': 'read', 'storage-loader': 'read',
         'storage-merger': 'merge', 'storage-': 'spill', 'Z': 'heap', 'heap-pager': 'heap', 'C1': 'jit', 'C2': 'jit'}
SHOWN = {'cpu ' + kind for kind in KINDS.values()}
shutil.rmtree(DIR, ignore_errors=True)
os.makedirs(DIR + '/data')
processes, nodes = [], []


@atexit.register
def end():
    for process in processes:
        process.kill()
        process.wait()
    shutil.rmtree(DIR + '/data')


def java(flags, words, log):
    processes.append(subprocess.Popen([JAVA + 'java', *FLAGS, *flags, 'io.streamlift.cli.Main', *words.split()],
                                      stdout=open(f'{DIR}/{log}.log', 'a'), stderr=subprocess.STDOUT))
    return processes[-1]


def serve(name, words):
    flags = [*SERVER, '-XX:TieredStopAtLevel=1'] if SOLO and name != 'n0' else [*SERVER, f'-Xlog:jit+compilation=debug,deoptimization=debug,gc,codecache:{DIR}/{name}.jit:tm'] if PERF else SERVER
    words += ' --no-warm-up' * (SOLO and name in ('n1', 'n2'))
    return java(flags, f'{words} --name {name} --data-dir {DIR}/data/{name} --registry 127.0.0.1:{PORT}', name)


def get(path, node=0, body=None):
    request = urllib.request.Request(f'http://127.0.0.1:{PORT + 101 + 2 * node}{path}', body and json.dumps(body).encode(), {'Content-Type': 'application/json'})
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).read().decode()


def until(test):
    for _ in range(1200):
        try:
            if test():
                return
        except OSError:
            pass
        time.sleep(0.2)
    sys.exit('timed out')


def usage():
    """Microseconds by kind of thread, and the nodes' counters."""
    total = collections.Counter(seconds=time.time())
    for index, node in enumerate(nodes[:1] if SOLO else nodes):
        for thread in os.scandir(f'/proc/{node.pid}/task'):
            try:
                name, (nanos, _, turns) = open(thread.path + '/comm').read(), open(thread.path + '/schedstat').read().split()
            except OSError:
                continue
            total['cpu ' + next((kind for prefix, kind in KINDS.items() if name.startswith(prefix)), 'other')] += int(nanos) / 1e3
            total['wake-ups'] += int(turns)
        for name, value in re.findall(r'^streamlift_(\w+_total(?:{.*})?) (\S+)$', get('/metrics', index), re.M):
            total[name] += float(value)
        total['heap MB'] += int(re.search(r'RssShmem:\s*(\d+)', open(f'/proc/{node.pid}/status').read())[1]) / 1e3
    total['packets'] = int(re.search(r' lo: *\d+ +(\d+)', open('/proc/net/dev').read())[1])
    return total


def phase(name, seconds, run=lambda: None):
    global due
    due += seconds
    before = usage()
    if PERF:
        processes.append(perf := subprocess.Popen(f'perf record -q -F 999 -e cpu-clock -g -o {DIR}/{name}.perf -p {watched.pid}'.split()))
    run()
    time.sleep(max(0, due - time.time()))
    if PERF:
        perf.send_signal(signal.SIGINT)
    used = usage()
    used.subtract(before)
    json.dump(dict(used, began=before['seconds']), open(f'{DIR}/{name}.json', 'w'), indent=0, sort_keys=True)
    return used


def wave(first, end, seconds):
    java(['-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1'],
         f'wave start --from s/{first:010} --before s/{end:010} --factor 3 --finish-in {seconds}s --connect 127.0.0.1:{PORT + 100}', 'cli').wait()
    until(lambda: all(wave['state'] != 'running' for wave in json.loads(get('/v1/waves', 2))['waves']))


def report(name, used, rests, unit, count):
    def added(key):
        return (used[key] - used['seconds'] * sum(rest[key] / rest['seconds'] for rest in rests) / len(rests)) / count
    threads = sorted(key for key in used if key in SHOWN)
    print(f"{name}: {used['moves_promoted_total']:.0f} moves, {used['copied_bytes_total'] / 1e6:.0f} MB, {used['seconds']:.1f} s, heaps {used['heap MB']:+.0f} MB")
    print(f'  us a {unit}:', ' '.join(f'{key[4:]} {added(key):.0f}' for key in threads), f'all {sum(map(added, threads)):.0f}')
    if PACKETS:
        print(f'  a {unit}:', ' '.join(f'{key.split("_")[0]} {added(key):.2f}' for key in ('packets', 'wake-ups', 'pieces_from_history_total', 'journal_flushes_total')), flush=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
serve('r', f'registry run --create --listen 127.0.0.1:{PORT}')
nodes += [serve(f'n{i}', f'node run --loops {LOOPS} --listen 127.0.0.1:{PORT + 100 + 2 * i}') for i in range(3)]
watched = nodes[0]
until(lambda: sum(node['state'] == 'up' for node in json.loads(get('/v1/cluster'))['nodes']) == 3)
load = dict(name='warmup', seconds=WARM, append_rate=APPENDS, zipf=0.8, active_share=0.05, rank_shift=0, conditional_share=0.02, racers=2, create_share=0.0002,
            read_rate=APPENDS // 4, read_pages=[[0, 1], [0.85, 1], [0.99, 4], [1, 20]], cold_read_share=0.2, subscriptions=TAILS,
            hot=[dict(stream=(STREAMS - 1) / STREAMS, append_rate=HOT, read_rate=100, subscriptions=16)] if HOT else [])
phases = dict(before=REST, short=SHORT + 2, between=REST, long=LONG + 3, after=REST)
json.dump(dict(name='s', seed=SEED, nodes=3, factor=1, streams=STREAMS, stream_name='s/{i}', actions=[], faults=[], 
               phases=[load, *(dict(name=name, seconds=seconds) for name, seconds in phases.items())],
               history=[[0, 1], [0.5, 2], [0.9, 10], [0.99, 80], [0.999, 1000], [1, 3000]] if MIXED else [[0, 1], [0.5, 2], [0.9, 10], [1, 25]],
               giants=[[(STREAMS - 1 - i) / STREAMS, GIANT_EVENTS] for i in range(GIANTS)],
               event_bytes=[[0, 64], [0.5, 256], [0.9, 700], [0.99, 2048], [0.999, 8192], [1, 65536]]), open(DIR + '/load.json', 'w'))
common = f'{DIR}/load.json --nodes 3 --connect 127.0.0.1:{PORT + 100}'
java(RUNNER, f'workload preload {common}', 'runner').wait()
due = int(time.time()) + 3
runner = java(RUNNER, f'workload run {common} --preloaded --connections 64 --start-at {due} --report {DIR}/report.json', 'runner')
due += WARM
time.sleep(due - time.time())
if HOT:
    busiest = max(range(3), key=lambda node: float(re.search(r'^streamlift_appends_total (\S+)', get('/metrics', node), re.M)[1]))
    watched = nodes[busiest]
if JFR:
    subprocess.run(f'{JAVA}jcmd {watched.pid} JFR.start settings=none +jdk.ObjectAllocationSample#enabled=true +jdk.ObjectAllocationSample#throttle=2000/s +jdk.ObjectAllocationSample#stackTrace=true'.split(), stdout=subprocess.DEVNULL)
before = phase('before', REST)
short = phase('short', phases['short'], lambda: wave(0, STREAMS // 3, SHORT))
between = phase('between', REST)
long = phase('long', phases['long'], lambda: wave(STREAMS - GIANTS, STREAMS, LONG))
after = phase('after', REST)
if JFR:
    subprocess.run(f'{JAVA}jcmd {watched.pid} JFR.dump filename={DIR}/node.jfr'.split(), stdout=subprocess.DEVNULL)
if PERF:
    subprocess.run(f'{JAVA}jcmd {watched.pid} Compiler.perfmap'.split(), stdout=subprocess.DEVNULL)
    subprocess.run(f'{JAVA}jcmd {watched.pid} Compiler.codelist'.split(), stdout=open(DIR + '/codelist', 'w'))
for name, rest in ('before', before), ('after', after):
    print(f'{name}, ms/s:', ' '.join(f"{key[4:]} {rest[key] / rest['seconds'] / 1e3:.0f}" for key in sorted(rest) if key in ('cpu loop', 'cpu read', 'cpu journal')))
report('short', short, [before, between], 'move', short['moves_promoted_total'])
report('long', long, [between, after], 'MB', long['copied_bytes_total'] / 1e6)
runner.wait()
result = json.load(open(DIR + '/report.json'))
print('passed', result['passed'], 'p50/p99, lag, stolen:', '; '.join(
    f"{name} {it['append_ms']['p50']:.1f}/{it['append_ms']['p99']:.1f} {it['runner_lag_ms']['p99']:.1f} {100 * it['median_stolen_share']:.0f}" for name, it in result['phases'].items() if name != 'warmup'))
