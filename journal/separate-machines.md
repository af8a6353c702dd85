# Where an append waits on separate machines

**The question.** On separate machines, where does an append wait before, in and after a wave, and are the wave's latency limits met within 120 s?

One 32-core machine cannot answer it. There all nodes share one disk's queue, so a wave's writes on one node delay the flushes of every other. They also share
their cores with each other's compilers and with the load, and a packet costs a small part of what it does on a network.

**The smallest cluster that answers it** is `hearthline.json` at scale 0.05: 7 nodes and 3 that join, on four cores each, with three two-core machines for the registry and three four-core ones for the load.
Disks are capped at 125 MiB/s, caches are dropped, and every setting is the default.
