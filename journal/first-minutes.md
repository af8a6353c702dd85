# The first minutes: the demo and the archives

**The problem.** On three shared cores the demo took 200 s, failed 78,717 of 484,217 appends, and printed "PASSED". Its verdict was the workload's, which asks only whether anything was lost. On a small machine it lowered
one rate, but still sent 4,000 appends a second to the hot stream, loaded 100,000 streams, and ran nine servers.

**The demo** now fails if one append does. Its streams and both rates are in proportion to the cores, up to 32. Below eight cores it starts four nodes and adds none, and its servers use only the quick compiler.
Probing the machine's capacity first would fit a busy machine better, but cold JVMs take longer to show their capacity than the demo lasts.

These are single runs on three cores of a machine whose load average was 90 to 160 on 32 cores, so they rank the choices only roughly. The load generator's lag was not recorded. No append failed in any.

| variant | appends/s | processor time | wave begins at | p99 in the wave |
|---|---|---|---|---|
| Only less load: 6,000 streams, three nodes and three more, phases of 8 s | 400 | 176 s | 31 s | 1,556 ms |
| 9,300 streams, four nodes, the quick compiler, phases of 5 s; 27% of time stolen | 800 | 126 s | 27 s | 754 ms |
| The same with the serial collector; 39% stolen. Not kept | 800 | 150 s | 36 s | 2,327 ms |

With phases of 4 s, which is what was kept, the wave began 30.8, 29.8 and 30.0 s after the start of unpacking the archive, on three cores with 3 to 14% of time stolen. Unpacking took about 5 s and starting the servers 12. The download itself is not counted.
The p99 in the wave was 573 to 709 ms, and no append failed. The sizes for eight cores or more have not been run.

**The archives.** The fault runner was a subcommand, so every installation had it, with a gRPC client. It now has its own entry point, and depends on the command line instead.
Without it, the journal and past results, the plain archive went from 167 to 152 MB. Of that, 92 MB is RocksDB for fifteen platforms. The archive with a `jlink` runtime keeps one platform's libraries, and so is the smaller, at 94 MB.
It is made by a script and not in every build, since that takes 25 s. The simulator stays in both, because a node's warm-up runs on it.
