"""Plays saturate.json on three nodes, with its peak at any rate and prolonged, and prints what happened in each second of the peak."""
import argparse, base64, collections, datetime, glob, json, os, re, shutil, signal, subprocess, tempfile, time, urllib.request, zlib

p = argparse.ArgumentParser(description=__doc__)
for name, default in dict(tree='.', dir=tempfile.gettempdir(), rate=500_000, seconds=60, streams=1_000_000, lead_in=1.0, flags='', detail=0,
                          limit=600, loops=0).items():
    p.add_argument('--' + name.replace('_', '-'), default=default, type=type(default))
a = p.parse_args()
home = tempfile.mkdtemp(dir=a.dir)
free = lambda: shutil.disk_usage(home).free / 1e9
# An append leaves about 270 bytes on each node. The rest is for the journals, the states, the preload and the merges that follow the peak.
seconds = max(min(a.seconds, 60), min(a.seconds, int((free() - 17) * 1e9 / (3 * 270 * a.rate))))
file = json.load(open(a.tree + '/workloads/saturate.json'))
file['streams'] = a.streams
for phase in file['phases'][:2]:
    phase.update(seconds=phase['seconds'] * a.lead_in, append_rate=min(phase['append_rate'], a.rate))
file['phases'][2].update(seconds=min(60, seconds), append_rate=a.rate)
file['phases'] += [dict(name='longer', seconds=seconds - 60)] * (seconds > 60)
json.dump(file, open(home + '/w.json', 'w'))
print(f'{a.rate}/s for {seconds} s, {free():.0f} GB free, loops {a.loops or None}, flags [{a.flags}]')
# A local cluster derives its nodes' loops from the cores that its starter sees.
cores = f'-XX:ActiveProcessorCount={3 * (4 + (3 * a.loops + 1) // 2)}' if a.loops else ''
began = time.time()
load = subprocess.Popen([a.tree + '/bin/streamlift', 'workload', 'run', home + '/w.json', '--nodes', '3', '--dir', home, '--report', home + '/r.json'],
                        env={**os.environ, 'STREAMLIFT_JAVA_OPTS': cores, 'STREAMLIFT_SERVER_JAVA_OPTS': f'{a.flags} -Xlog:gc:file={home}/gc-%p.log:tm'},
                        stdout=open(home + '/out', 'w'), stderr=subprocess.STDOUT, start_new_session=True)
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def children():
    return [int(pid) for path in glob.glob(f'/proc/{load.pid}/task/*/children') for pid in read(path).split()]


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ''


def sample(nodes):
    c = collections.Counter(time=time.time(), free=free())
    for pid, address in [*nodes.items(), (load.pid, None)]:
        for task in glob.glob(f'/proc/{pid}/task/*/'):
            kind = re.sub(r'^storage-|[-#\d]+$', '', read(task + 'comm').strip())
            kind = 'gc' if kind[:1] in ('Z', 'G') else 'jit' if kind[:2] in ('C1', 'C2') else kind[:6]
            busy = int((read(task + 'schedstat') or '0').split()[0]) / 1e9
            c['cpu ' + (kind if address else 'LOAD')] += busy
            c[f'thread {kind} {task}'] = busy
        try:
            text = opener.open(f'http://{address}/metrics', timeout=1).read().decode() if address else ''
        except OSError:
            return None
        for name, value in re.findall(r'^streamlift_(\w+)(?:\{.*\})? (\S+)$', text, re.M):
            c[name] += float(value)
    return c


nodes, samples = {}, []
while load.poll() is None and time.time() - began < a.limit:
    time.sleep(1 - time.time() % 1)
    for pid in children() if len(nodes) < 3 else []:
        words = read(f'/proc/{pid}/cmdline').split('\0')
        if '--zone' in words:
            nodes[pid] = words[words.index('--http') + 1]
    samples += filter(None, [sample(nodes)] if len(nodes) == 3 else [])
if load.poll() is None:
    os.killpg(load.pid, signal.SIGKILL)
    load.wait()


def percentile(text, share):
    """Of a compressed HdrHistogram of microseconds with two digits, which follows the count of failures."""
    failed, _, packed = text.partition(':')
    if int(failed) or not packed:
        return 'F' if int(failed) else '-'
    counts, value, shift = [], 0, 0
    for byte in zlib.decompress(base64.b64decode(packed)[8:])[40:]:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            counts += [0] * (value + 1 >> 1) if value & 1 else [value >> 1]
            value = shift = 0
    left = share * sum(counts)
    index = next((i for i, count in enumerate(counts) if (left := left - count) <= 0), 0)
    return round((index if index < 256 else (128 + index % 128) << (index // 128 - 1)) / 1000)


def show(report):

    zero = datetime.datetime.fromisoformat(report['setup']['started_at'].replace('Z', '+00:00')).timestamp()
    at = lambda second: min(samples, key=lambda each: abs(each['time'] - zero - second))
    print('passed', report['passed'], 'read back', report['read_back']['events'], f'preload {report["setup"]["preload"]["seconds"]:.0f} s,',
          f'all {time.time() - began:.0f} s, least free {min(each["free"] for each in samples):.0f} GB', *report['first_failures'][:1])
    for name, each in list(report['phases'].items())[1:]:
        ms, machine = each['append_ms'], each['machines'][0] if each.get('machines') else collections.Counter()
        print(f'{name}: {each["achieved_per_second"]["appends"]:.0f}/s failed {each["failed"]} p50/99/999/max/w10',
              *(f'{ms[key]:.1f}' for key in ('p50', 'p99', 'p999', 'max', 'worst_10s_p99')), f'lag {each["runner_lag_ms"]["p99"]:.1f}',
              f'stolen {100 * each.get("worst_stolen_share", 0):.1f}% cores {each["server_cpu_seconds"] / each["seconds"]:.1f}',
              f'per cpu-s {each["appends_per_server_cpu_second"]:.0f} disk {machine["written_bytes_per_second"] / 1e6:.0f} MB/s {machine["flushes_per_second"]:.0f} fl/s')
        if name == 'light':
            continue
        old, new = at(each['start']), at(each['start'] + each['seconds'])
        per = lambda key: (new[key] - old[key]) / max(1, new['appends_total'] - old['appends_total'])
        print(' bytes', *(f'{per(key + "_bytes_total") / 3:.0f}' for key in ('journal_written', 'store_spilled', 'store_merged')),
              'us', *(f'{key[4:]} {1e6 * per(key):.1f}' for key in sorted(new) if key.startswith('cpu ') and per(key) > 2e-7))
        if a.detail:
            waits = [process['waits'] for process in each['processes'] if process.get('waits')]
            print(' p99', *(f'{key} {max(node[key]["p99"] for node in waits):.0f}' for key in waits[0]))
            print(' counts', *(f'{key} {new[key + "_total"] - old[key + "_total"]:.0f}' for key in (
                'replicas_loaded', 'replicas_evicted', 'replicas_sealed', 'replicas_folded', 'rows_taken_up', 'appends_on_rows', 'elections_won', 'handovers',
                'demotions', 'pieces_shed', 'pieces_from_history', 'journal_segment_waits', 'journal_flushes', 'ids_loaded', 'ids_loaded_early', 'loop_turns')),
                  *(f'{key} {new[key] / 3e6:.0f}M' for key in ('cached_bytes', 'id_bytes', 'core_memory_bytes')),
                  'runs', new['store_state_runs'] // 3, new['store_history_runs'] // 3)
    print('loops', sum(key.startswith('thread shard') for key in at(30)) // 3)
    first = int(report['phases']['peak']['start'])
    timeline = report['recording']['timeline'][first:first + seconds]
    print('p99 by second', *(percentile(each['appends'], 0.99) for each in timeline))
    if a.detail:
        print('p50', *(percentile(each['appends'], 0.5) for each in timeline))
        print('lag', *(percentile(each['lag'], 0.99) for each in timeline))
        pairs = [(at(first + second), at(first + second + 3)) for second in range(0, seconds - 2, 3)]
        rate = lambda old, new, key: (new[key] - old[key]) / max(1, new['time'] - old['time'])
        for key in ('cpu shard', 'cpu gc', 'cpu jit', 'cpu flushe', 'cpu merger', 'cpu heap-p'):
            print(key, 'tenths by 3 s', *(round(10 * rate(*pair, key)) for pair in pairs))
        for kind in ('shard', 'stream'):
            print('busiest', kind, *(round(100 * max(rate(*pair, key) for key in pair[1] if key.startswith('thread ' + kind))) for pair in pairs))
        print('flushes/100', *(round(rate(*pair, 'journal_flushes_total') / 100) for pair in pairs))
        log = read(f'{home}/gc-{min(nodes)}.log')
        print('gc end:took:MB', *(f'{int(end) / 1e3 - zero - first:.0f}{kind[1]}:{float(took):.1f}:{left}' for end, kind, left, took in re.findall(
            r'\[(\d+)ms\].*(Major|Minor).*->(\d+)M\S+ ([\d.]+)s', log) if 0 < int(end) / 1e3 - zero - first < 60))
    logs = ''.join(read(f'{home}/gc-{pid}.log') for pid in nodes)
    pauses = [float(each) for each in re.findall(r'(?:Stall|Pause).* ([\d.]+)ms', logs)]
    print(f'stalls and pauses of the collector: {len(pauses)}, longest {max(pauses, default=0):.0f} ms')


try:
    show(json.load(open(home + '/r.json')))
except Exception as failure:
    print(repr(failure), read(home + '/out')[-1500:])
shutil.rmtree(home)
