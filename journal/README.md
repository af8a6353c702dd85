# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.

## Replication and waves

- [A log with no index](log-without-an-index.md)
- [Remembering event ids](recent-ids.md)
- [How a replica converges when nobody asks for it](unsettled-replicas.md)
- [Pacing a wave](waves-under-load.md)
- [How copied history reaches the disk](catch-up-path.md)
- [Targets that are up but of no use](bad-targets.md)
- [Deleting and retention](deleting.md)
- [Getting streams back from a disk that was set aside](salvage.md)

## Speed

- [The baseline](baseline.md)
- [What an append costs](cost-of-an-append.md)
- [How long to wait to fill a batch](filling-a-batch.md)
- [Warming up for a wave](warming-up.md)
- [The collector, on one core and at rest](collectors.md)
- [The journal's flushes beside a wave](flushes-beside-a-wave.md)
- [What a small machine is short of](small-machines.md)
- [Being fair to Kafka](kafka-tuning.md)

## Storage

- [The journal's format](journal-format.md)
- [The sealed store](sealed-store.md)
- [Surviving a flipped bit in history](damaged-history.md)

## The registry

- [What the registry stores, and how fast](registry-state.md)
- [Few peers and even load](registry-placement.md)
- [How a registry member restarts](registry-restarts.md)

## Clients and the process

- [One core to a thread, and no timer for a request](client-core.md)
- [What a client does when a node has too much](client-overload.md)
- [Remembering where moved streams are](route-cache.md)
- [The process around the core](node-process.md)
- [TLS and tokens](security.md)
- [Serving stock KurrentDB clients](grpc.md)
- [The console: where the cluster's append p99 comes from](console.md)

## Checking

- [Checking the rules with a model](model.md)
- [Making the simulator able to fail](simulator.md)
- [Planted bugs, and a second look at the checker](planted-bugs.md)
- [Checking the promises from outside](fault-runs.md)
- [The workload runner](workload-runner.md)

## Bugs

What each was, how it was found, and what it taught.

- [A candidate could adopt a log other than the one that was voted](bugs/adopting-from-a-changed-log.md)
- [A backward read could loop for ever on a damaged key](bugs/backward-read-loops-on-damaged-key.md)
- [A target that had just been given up was chosen again](bugs/bad-target-chosen-again.md)
- [The bulk comparison missed a leader that had left the record](bugs/comparison-misses-departed-leader.md)
- [With TLS, no peer could connect](bugs/early-frames-decrypted-twice.md)
- [What the first 10,000 seeds found in the core](bugs/first-simulator-runs.md)
- [Half of an append was stored](bugs/half-an-append.md)
- [After a restart of everything, the cluster says that it is healthy before it is fast](bugs/healthy-before-it-is-fast.md) (open)
- [A new sole owner forgot a vote while former members still competed](bugs/heir-forgets-its-vote.md)
- [An append to a settled stream was answered after 9 s while the registry was down](bugs/late-answer-without-registry.md)
- [A lone owner could forget what it had synced](bugs/lone-owner-forgets-its-sync.md)
- [Streams lost in mid-move counted as moving for ever](bugs/lost-streams-count-as-moving.md)
- [One client could run a node out of memory by reading](bugs/one-reader-exhausts-the-heap.md)
- [A forward read of a busy stream went on until it had its limit](bugs/read-chases-the-tail.md)
- [A node could lose the registry when its members were replaced](bugs/registry-link-missed-new-members.md)
- [A restarted registry member never got back in](bugs/registry-member-deaf-after-cold-start.md)
- [A linearizable read could stop a registry member for ever](bugs/registry-read-barrier-deadlock.md)
- [Two replicas disagreed about an event's time](bugs/restamped-in-place.md)
- [A change of retention that the replicas never heard of](bugs/retention-nobody-hears-of.md)
- [A leader retired before it had proven itself](bugs/retired-before-it-was-proven.md)
- [Retries kept a cluster down, and spread one node's trouble to all](bugs/retries-keep-a-cluster-down.md)
- [A shrink could keep the one damaged copy](bugs/shrinking-onto-damage.md)
- [History that was only staged came back in place of new events](bugs/staged-history-returns.md)
- [Compaction at the lowest priority brought a busy node down](bugs/starved-compaction.md)
- [A starved registry elected no leader](bugs/starved-registry-elects-nobody.md)
- [A cluster that fell behind never came back](bugs/the-idle-leader.md)
- [An unproven node could be promoted to be the whole quorum](bugs/unproven-sole-target.md)
