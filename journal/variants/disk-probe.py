"""Three threads write and flush new files, 512 KiB at a time. Prints the MB/s of every 2 s, and last those of the second half."""
import collections, os, shutil, sys, tempfile, threading, time

seconds, home, piece = int(sys.argv[1]), tempfile.mkdtemp(), os.urandom(512 << 10)
began, written = time.time(), [collections.Counter() for _ in range(3)]


def write(number):
    file = os.open(f'{home}/{number}', os.O_WRONLY | os.O_CREAT)
    while time.time() - began < seconds and shutil.disk_usage(home).free > 5e9:
        os.write(file, piece)
        os.fdatasync(file)
        written[number][int(time.time() - began) // 2] += len(piece)
    os.close(file)


threads = [threading.Thread(target=write, args=[number]) for number in range(3)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
rates = [sum(each[step] for each in written) / 2e6 for step in range(int(time.time() - began) // 2)]
shutil.rmtree(home)
late = rates[len(rates) // 2:]
print(*map(round, rates), 'late', round(sum(late) / len(late)))
