package io.streamlift.node.agent;

import io.streamlift.node.background.MoveScheduler.Precedence;
import io.streamlift.node.loop.Advice;
import io.streamlift.node.pacing.WaveOutlook;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pulls this node's share of waves, repairs and clean-ups from the registry, a page at a time and only when there is
 * room, so that nothing queues there. It makes pass after pass over a job for as long as the registry lists it.
 */
final class JobPoller {
    private static final int PAGE = 512;

    /** A loop takes a page in at once, and appends wait meanwhile. So a wave that is in no hurry has small ones. */
    private static final int UNHURRIED_PAGE = 128;

    /**
     * Under load such a wave rests this long between pages, divided among the node's shards. Nothing needs thousands of streams in its
     * first seconds, and fetching them at once, in cold code, was the worst that a wave did to appends.
     */
    private static final long REST_MILLIS = 160;

    /** A page by name is a quarter as long as one of active streams, and must keep up with a large wave once the first of those have been fetched. */
    private static final int RESTS_BY_NAME = 4;

    private static final long PAUSE_MILLIS = 300;

    /** Copies that have left are kept for a while, so most passes over them find nothing to do. */
    private static final long DROP_PAUSE_MILLIS = 1_000;

    private static final long BUSY_MILLIS = 5_000;

    private final class Puller implements ActiveFirst.Wave {
        final Job job;
        final ActiveFirst active = new ActiveFirst(shards, this);

        @Nullable
        StreamName after;

        boolean asking;
        boolean atEnd;
        boolean firstPass = true;
        boolean listed = true;
        int pagesOut;

        Puller(Job job) {
            this.job = job;
        }

        void start() {
            pullBusy(job.kind() == Job.Kind.WAVE ? () -> active.start(this::pull) : this::pull);
        }

        @Override
        public boolean isListed() {
            return listed;
        }

        @Override
        public long restMillis() {
            return isUnhurried() && home.pacer.pace.isUnderLoad() ? REST_MILLIS / shards.count() : 0;
        }

        /** A deadline may be given later, so this goes by the latest listing. */
        boolean isUnhurried() {
            return job.kind() == Job.Kind.WAVE && !hurried.contains(job.id());
        }

        /**
         * Long streams that are being written go first. They decide when a job ends, they grow while they wait, and most clients
         * depend on them. They are asked for again and again, so that none waits for the end of a pass after a setback or a new fault.
         */
        void pullBusy(Runnable taken) {
            List<StreamName> busy = Collections.synchronizedList(new ArrayList<>());
            Runnable again = () -> home.host.schedule(BUSY_MILLIS, () -> pullBusy(() -> {}));
            if (!listed || job.kind() == Job.Kind.DROP) {
                taken.run();
                return;
            }
            shards.ask(
                    (shard, done) -> {
                        busy.addAll(shard.context().sealer.longStreams());
                        done.run();
                    },
                    () -> findAmong(busy.stream().sorted().limit(PAGE).toList(), items -> {
                        // A repair's short streams would delay the last steps of these. They wait for seconds at most.
                        boolean othersWait = job.kind() == Job.Kind.REPAIR;
                        share(items == null ? List.of() : items, Precedence.FIRST, () -> {
                            again.run();
                            if (othersWait) {
                                taken.run();
                            }
                        });
                        if (!othersWait) {
                            taken.run();
                        }
                    }));
        }

        @Override
        public void findAmong(List<StreamName> streams, Consumer<@Nullable List<WorkItem>> found) {
            if (streams.isEmpty()) {
                found.accept(List.of());
                return;
            }
            ask(
                    new NodeRequest.FindWork(
                            home.self(), job.id(), null, PAGE, avoided, streams, firstPass, stragglers),
                    reply -> found.accept(listed && reply instanceof RegistryReply.Work work ? work.items() : null));
        }

        void pull() {
            if (atEnd && pagesOut == 0 && !asking) {
                atEnd = false;
                pause();
            } else if (listed && !asking && !atEnd) {
                asking = true;
                int page = isUnhurried() ? UNHURRIED_PAGE : PAGE;
                ask(
                        new NodeRequest.FindWork(
                                home.self(), job.id(), after, page, avoided, List.of(), firstPass, stragglers),
                        this::take);
            }
        }

        /** A node may return while the answer is on its way. */
        void ask(NodeRequest.FindWork question, Consumer<RegistryReply> answered) {
            long askedAt = returned.viewVersion();
            home.host.ask(
                    question,
                    reply -> answered.accept(
                            job.kind() == Job.Kind.REPAIR && reply instanceof RegistryReply.Work work
                                    ? returned.withoutNeedless(work, askedAt)
                                    : reply));
        }

        void take(RegistryReply reply) {
            if (!listed || !(reply instanceof RegistryReply.Work work)) {
                pause();
                return;
            }
            after = work.resumeAfter();
            atEnd = after == null;
            firstPass &= !atEnd;
            List<WorkItem> others = active.leaveToPass(work.items());
            if (others.size() < work.items().size()) {
                // Another pass would only find them again.
                active.afterRound(pageOut());
            }
            share(others, Precedence.USUAL, pageOut());
            long restMillis = restMillis() / (active.isInFirstRound() ? 1 : RESTS_BY_NAME);
            if (restMillis > 0) {
                home.host.schedule(restMillis, this::pullWhenHungry);
            } else {
                pullWhenHungry();
            }
        }

        void pullWhenHungry() {
            shards.ask(
                    (shard, ready) -> shard.moveScheduler().whenHungry(job, ready),
                    () -> gatherAvoided(() -> {
                        asking = false;
                        pull();
                    }));
        }

        /** Keeps the pass from ending until the result has been run. */
        Runnable pageOut() {
            pagesOut++;
            return () -> {
                pagesOut--;
                pull();
            };
        }

        @Override
        public void share(List<WorkItem> items, Precedence precedence, Runnable finished) {
            shards.share(
                    items,
                    WorkItem::stream,
                    (shard, share, done) -> shard.moveScheduler().take(job, share, precedence, done),
                    finished);
        }

        /** The next pass must know of a target that was given up a moment ago, or it would choose it again. */
        void pause() {
            asking = true;
            home.host.schedule(
                    job.kind() == Job.Kind.DROP ? DROP_PAUSE_MILLIS : PAUSE_MILLIS,
                    () -> gatherAvoided(() -> {
                        asking = false;
                        pull();
                    }));
        }
    }

    private final Shards shards;
    private final ShardContext home;
    private final Advice advice;
    private final ReturnedNodes returned;
    private final Map<Long, Puller> pullers = new LinkedHashMap<>();
    private final WaveSchedule schedule = new WaveSchedule();
    private List<Long> hurried = List.of();
    private NodeList avoided = NodeList.EMPTY;
    private NodeList stragglers = NodeList.EMPTY;
    private List<Job> limits = List.of();
    private int openForWaves = Job.NO_LIMIT;
    private int openForRepair = Job.NO_LIMIT;
    private boolean hadWaves;
    private boolean inMaintenance;
    private boolean hadRepairs;
    private long repairBeganMillis;

    JobPoller(Shards shards) {
        this.shards = shards;
        this.home = shards.home();
        advice = shards.get(0).advice();
        returned = new ReturnedNodes(home.membership.view());
    }

    /** Takes the jobs of a heartbeat's answer, and the node's view, which may be one answer older. */
    void update(List<Job> listed, ClusterView view) {
        boolean handsOver = listed.stream().anyMatch(job -> job.kind() == Job.Kind.HAND_OVER);
        if (handsOver != inMaintenance) {
            inMaintenance = handsOver;
            shards.tell(shard -> shard.context().load.setInMaintenance(handsOver));
        }
        List<Job> jobs =
                listed.stream().filter(job -> job.kind() != Job.Kind.HAND_OVER).toList();
        Predicate<WorkItem> needless = returned.update(view);
        if (needless != null && hadRepairs) {
            shards.tell(shard -> shard.moveScheduler().cancelWaitingRepairs(needless));
        }
        for (Puller puller : List.copyOf(pullers.values())) {
            if (jobs.stream().noneMatch(job -> job.id() == puller.job.id() && job.kind() == puller.job.kind())) {
                puller.listed = false;
                pullers.remove(puller.job.id());
                shards.tell(shard -> shard.moveScheduler().cancelWaiting(puller.job));
            }
        }
        limit(jobs);
        limitOpenMoves(jobs);
        advice.run(() -> hurry(jobs));
        advice.run(() -> hurryRepair(jobs));
        if (!jobs.isEmpty()) {
            gatherAvoided(() -> {});
        }
        for (Job job : jobs) {
            if (!pullers.containsKey(job.id())) {
                Puller puller = new Puller(job);
                pullers.put(job.id(), puller);
                puller.start();
            }
        }
    }

    private void gatherAvoided(Runnable then) {
        NodeList[] byShard = new NodeList[shards.count()];
        NodeList[] straggling = new NodeList[shards.count()];
        shards.ask(
                (shard, done) -> {
                    byShard[shard.context().index] = shard.context().setbacks.avoided();
                    straggling[shard.context().index] = shard.moveScheduler().stragglers();
                    done.run();
                },
                () -> {
                    avoided = Arrays.stream(byShard).reduce(NodeList.EMPTY, NodeList::union);
                    stragglers = Arrays.stream(straggling).reduce(NodeList.EMPTY, NodeList::union);
                    then.run();
                });
    }

    private void hurry(List<Job> jobs) {
        List<Job> waves =
                jobs.stream().filter(job -> job.kind() == Job.Kind.WAVE).toList();
        hurried = waves.stream()
                .filter(wave -> !wave.paced() || wave.millisLeft() > 0)
                .map(Job::id)
                .toList();
        if (hadWaves || !waves.isEmpty()) {
            hadWaves = !waves.isEmpty();
            WaveOutlook outlook = schedule.outlook(waves, shards.count(), home.nowMillis());
            shards.tell(shard -> shard.advice().run(() -> shard.context().pacer.expect(outlook)));
        }
    }

    private void hurryRepair(List<Job> jobs) {
        Job repair = jobs.stream()
                .filter(job -> job.kind() == Job.Kind.REPAIR)
                .findAny()
                .orElse(null);
        if (repair != null) {
            repairBeganMillis = hadRepairs ? repairBeganMillis : home.nowMillis();
            long ageMillis = home.nowMillis() - repairBeganMillis;
            double streamsLeft = (double) repair.streamsLeft() / shards.count();
            shards.tell(shard ->
                    shard.advice().run(() -> shard.context().pacer.repairFloor().expect(streamsLeft, ageMillis)));
        } else if (hadRepairs) {
            shards.tell(shard -> shard.context().pacer.repairFloor().expectNone());
        }
        hadRepairs = repair != null;
    }

    /** Each wave has its own cap, also for the moves that it has left under way. Feedback applies to all or none. */
    private void limit(List<Job> jobs) {
        List<Job> present = jobs.stream()
                .filter(job -> job.kind() == Job.Kind.WAVE || job.kind() == Job.Kind.FINISH)
                .map(job -> new Job(job.id(), job.kind(), job.capBytesPerSecond(), job.paced()))
                .toList();
        if (!present.equals(limits)) {
            limits = present;
            List<Job> waves =
                    jobs.stream().filter(job -> job.kind() == Job.Kind.WAVE).toList();
            boolean byFeedback = waves.isEmpty() || waves.stream().anyMatch(Job::paced);
            shards.tell(shard -> shard.context().pacer.limit(present, shards.count(), byFeedback));
        }
    }

    private void limitOpenMoves(List<Job> jobs) {
        int forWaves = openMovesOfAShard(jobs, Job.Kind.WAVE);
        int forRepair = openMovesOfAShard(jobs, Job.Kind.REPAIR);
        if (forWaves != openForWaves || forRepair != openForRepair) {
            openForWaves = forWaves;
            openForRepair = forRepair;
            shards.tell(shard -> shard.moveScheduler().limitOpenMoves(forWaves, forRepair));
        }
    }

    private int openMovesOfAShard(List<Job> jobs, Job.Kind kind) {
        return jobs.stream()
                .filter(job -> job.kind() == kind && job.mostOpenMoves() != Job.NO_LIMIT)
                .mapToInt(job -> Math.max(1, job.mostOpenMoves() / shards.count()))
                .findFirst()
                .orElse(Job.NO_LIMIT);
    }
}
