# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. The developers, reviewers and testers that the entries mention were language models.

[The end of the growth round](end-of-the-growth-round.md) lists every target with its figure, and what is still open.

## Replication and waves

- [A log with no index](log-without-an-index.md)
- [Remembering event ids](recent-ids.md)
- [One admission, one commit, and a context for each package](one-admission.md)
- [Wrong clocks](clocks.md)
- [One machine with any clock](one-wrong-machine.md)
- [Ages without a time of day](ages.md)
- [Events that are held up on their way](held-up-events.md)
- [How a replica converges when nobody asks for it](unsettled-replicas.md)
- [Statuses that an operator can act on](statuses.md)
- [Pacing a wave](waves-under-load.md), and [the design that replaced it](pacing-by-grants.md); [pacing by the waits that clients see](pacing-by-latency.md); [even waves and quick repair](even-waves.md)
- [A reboot copies nothing](maintenance.md)
- [A wave takes active streams first](active-streams-first.md)
- [When the registry is a wave's bottleneck](registry-backlog.md)
- [Windows that follow completions](completion-windows.md)
- [Stragglers, and who sends to whom](stragglers.md)
- [Fewer steps for the move of a short stream](cheaper-moves.md)
- [How copied history reaches the disk](catch-up-path.md), and [its own channel](history-channel.md)
- [Targets that are up but of no use](bad-targets.md)
- [Deleting and retention](deleting.md)
- [Erasing single events](erasing.md)
- [A feed of all streams](feed.md)
- [Making a delayed deletion harmless](conditions-over-http.md)
- [Getting streams back from a disk that was set aside](salvage.md)
- [What a forced recovery leaves behind](recovering-streams.md)
- [Which members have everything after an exclusion](which-quorum-has-everything.md)
- [What a stream is owed](owed-factor.md)
- [A group's identity](group-identity.md)
- [A handover in two steps](handover-in-two-steps.md)
- [Lateness makes no more work](lateness-makes-no-work.md)
- [A retention has two positions](two-positions.md)
- [Leads in replication, and what became of them](leads-in-replication.md)

## Upgrades and backups

- [The first upgrade](first-upgrade.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Taking old releases out of the live code](old-releases.md)
- [Numbering the releases, and an archive with no dead link](release-numbers.md)
- [Backup and restore](backup.md)
- [Backups in a bucket](backups-in-buckets.md)
- [A mirror to a standby cluster](mirror.md)
- [The modes of a stream](stream-modes.md)
- [The evidence for a mirror's lag](mirror-evidence.md)
- [A mirror's steps on a standby](mirror-steps.md)
- [How a request says which version it needs](needed-versions.md)

## Speed

- [The baseline](baseline.md)
- [What the fixes since 70ac8b2b cost in speed](cost-of-the-fixes.md)
- [Timing rows, witnesses and the new pacing](timing-the-rework.md)
- [What an append costs](cost-of-an-append.md)
- [Rows and flights](rows.md)
- [Keeping idle rows](keeping-rows.md)
- [A hot stream on a jittery machine](jittery-leaders.md)
- [Demoting a slow machine](demotion.md)
- [A starved leader of a hot stream](starved-leaders.md)
- [A takeover after 200 ms](takeover-patience.md)
- [Where a failover's time goes](where-a-failover-goes.md)
- [How long to wait to fill a batch](filling-a-batch.md)
- [Fewer packets and flushes, and what they cost in latency](packets-and-flushes.md)
- [Deliveries leave in rounds, in a loop's spare time](deliveries-in-rounds.md)
- [Loops that waited for each other's core](loops-on-one-core.md)
- [Which thread goes first](thread-priorities.md)
- [Seeing where an append waits](where-an-append-waits.md)
- [Warming up for a wave](warming-up.md)
- [The collector, on one core and at rest](collectors.md)
- [Why the event loops stalled](loop-stalls.md)
- [What a wave costs appends](what-a-wave-costs-appends.md), and [a wave on noisy hosts](noisy-hosts.md)
- [The journal's flushes beside a wave](flushes-beside-a-wave.md), and [even background writes](even-writes.md)
- [What a small machine is short of](small-machines.md)
- [Where an append waits on separate machines](separate-machines.md)
- [What a node with one core spends it on](one-core.md)
- [Restarting, and failing over](restarting.md)
- [Being fair to Kafka](kafka-tuning.md)
- [Where the time goes at full size, in 0.4.0](full-size-of-0.4.0.md)
- [Two loops on four cores](two-loops-on-four-cores.md)
- [A wave in 75 s costs the p99 on a quiet machine, and little on noisy ones](quick-waves.md)
- [What a move and a copied byte cost a node](what-a-move-costs-a-node.md)
- [Where the time goes at full size, in 0.5.0](full-size-of-0.5.0.md)
- [A twentieth of Hearthline, against 0.4.0](a-twentieth-of-0.5.0.md)

## Storage

- [The journal's format](journal-format.md)
- [Why a node wrote fifteen bytes for each of its own](bytes-of-a-flush.md)
- [Long copies go one after another](long-copies.md)
- [Writing less during a peak](writing-less.md)
- [Half a million appends a second](half-a-million.md)
- [The sealed store](sealed-store.md)
- [A store that holds a year of history](compressed-blocks.md)
- [Loading a cold replica](cold-loads.md), and [the journal at saturation](journal-at-saturation.md)
- [Surviving a flipped bit in history](damaged-history.md)
- [The evidence for a wipe](wipe-evidence.md)
- [Recurring work, and advice](recurring-work.md)

## The registry

- [What the registry stores, and how fast](registry-state.md)
- [Rebuilding a lost registry from the nodes](rebuilding-the-registry.md)
- [A digest of the registry's state](registry-digest.md)
- [A registry for 5,000 nodes](registry-scale.md)
- [100,000 moves a second](registry-moves.md)
- [What a move costs among 38 million records](cost-of-a-move.md)
- [A node's peers must not grow with the cluster](few-peers.md)
- [Few peers and even load](registry-placement.md)
- [How a registry member restarts](registry-restarts.md)
- [An append at factor 1 in one round](one-round-witnesses.md)
- [Spreading the witnesses](spreading-witnesses.md)
- [Starting without the witnesses](starting-without-witnesses.md)
- [The operator vouches for the disks](vouching.md)
- [A vouch excludes the absent members](vouch-excludes-absent-members.md)
- [Where the registry steps around Ratis, and whether that is safe](ratis-audit.md)
- [A cheaper move in the registry](registry-apply-thread.md)
- [A quicker failover, with Ratis's own timer](registry-election-timeouts.md)

## Clients and the process

- [One core to a thread, and no timer for a request](client-core.md)
- [What a client does when a node has too much](client-overload.md), which was replaced
- [Slow is not dead: windows, suspect links and fitness](overload.md)
- [Refusing in time, and only then](refusing-in-time.md)
- [Limits and shares for tokens](token-limits.md)
- [Reads and reconnecting tails yield to appends](storms.md)
- [Remembering where moved streams are](route-cache.md)
- [The process around the core](node-process.md)
- [Host names, and when the next server may restart](host-names.md)
- [Partial partitions: relaying, and repairing around a node](relaying.md)
- [TLS and tokens](security.md)
- [A lease on the tokens](token-lease.md)
- [Certificates that change and expire](certificates.md)
- [The first minutes: the demo and the archives](first-minutes.md)
- [A failover at the peak had become slower](failover-at-the-peak.md)
- [A newcomer's first hour, and a shorter manual](newcomer.md)
- [A manual for a stranger](manual-for-a-stranger.md)
- [The Kubernetes manifests](kubernetes.md)
- [Routine care: drains, native libraries and small traps](routine-care.md)
- [Tails that may not create their stream](waiting-tails.md)
- [Checked positions](checked-positions.md)
- [Serving stock KurrentDB clients](grpc.md)
- [Setting metadata and its limits in one step](metadata-in-the-registry.md)
- [Many tails on one connection](many-tails.md)
- [What HTTP, gRPC and the command line cost](interfaces.md)
- [A TypeScript client](typescript-client.md)
- [Sets of tails behind a balancer](behind-a-balancer.md)
- [Last events, and telling a tail of a truncation](chat-needs.md)
- [Retention for a prefix](retention-by-prefix.md)
- [The factor of new streams](default-factors.md)
- [The audit trail, and tokens that expire](audit-trail.md)
- [Sharing a port's connections and memory among callers](port-budgets.md)
- [The console: where the cluster's append p99 comes from](console.md)
- [One gateway under HTTP and gRPC](gateway.md)
- [Checking a tail's start](checked-starts.md)
- [Who says where a read ends](ends-of-reads.md)
- [Reopening tails, and opening new ones beside appends](reopening-tails.md)
- [How the TypeScript client gets past a bad node or stream](typescript-failover.md)

## Checking

- [Leads that outside tests left, after 70ac8b2b](leads-after-the-second-release.md)
- [Leads that were followed up](leads-that-were-followed-up.md)
- [Checking the rules with a model](model.md)
- [Making the simulator able to fail](simulator.md)
- [Running the tests side by side](quick-tests.md)
- [Tests that fail only sometimes](flaky-tests.md)
- [Planted bugs, and a second look at the checker](planted-bugs.md)
- [Closing the gaps that the review found](stricter-checks.md)
- [Models of six rules that had only tests](models-of-six-rules.md)
- [The last check of the bug round](last-check-of-the-bug-round.md)
- [The last check of the growth round](last-check-of-the-growth-round.md)
- [The check after the fixes for losses](check-after-the-losses.md)
- [Making the promise check able to pass, and aiming it at two histories](promise-check-of-two-histories.md)
- [Checking the promises from outside](fault-runs.md)
- [Trying to break takeovers and the rebuild](breaking-takeovers-and-the-rebuild.md)
- [The check after the takeovers, the windows and the rebuild](check-after-the-takeovers.md)
- [Trying to break the faster journal, ids, loop and failover](breaking-the-speed-round.md)
- [The last check, on real processes](last-check.md)
- [Trying to break erasing and backups in buckets](breaking-erasure-and-buckets.md)
- [An operator in the fault runs](fault-run-operator.md)
- [The last check: models, seeds, planted bugs and reproductions](last-check-models-and-scripts.md)
- [The workload runner](workload-runner.md)
- [Rehearsing the full-size run](rehearsal.md)
- [Full size, to the end](full-size.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [A wave on 1,000 nodes](a-thousand-nodes.md)
- [The main job of 0.4.0 on separate machines](last-run-on-machines.md)
- [Five losses that the manual admits, looked at again](losses-that-stay.md)
- [The fault run: the feed, erasures and parts](fault-run-in-parts.md)
- [The tests that had been loosened](loosened-tests-put-back.md)
- [The promise check in lanes](promise-check-in-lanes.md)

## Past runs

- [Performance at 70ac8b2b](runs/performance-at-70ac8b2b.md)
- [The performance page during the work on 0.4.0](runs/performance-before-0.4.0.md)
- [The first runs on separate machines](runs/machines.md)
- [Fault runs](runs/fault-runs.md)

[variants/](variants) holds the code of designs that were built and not taken. The entry that rejects each links to it.

## Bugs

[bugs/](bugs/README.md) has an entry for each: what it was, how it was found, and what it taught.
