package io.streamlift.node.agent;

import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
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
import org.jspecify.annotations.Nullable;

/**
 * Pulls this node's share of waves, repairs and clean-ups from the registry, a page at a time and only when there is
 * room, so that nothing queues there. It makes pass after pass over a job for as long as the registry lists it.
 */
final class JobPoller {
    private static final int PAGE = 512;
    private static final long PAUSE_MILLIS = 300;

    /** Copies that have left are kept for a while, so most passes over them find nothing to do. */
    private static final long DROP_PAUSE_MILLIS = 1_000;

    private final class Puller {
        final Job job;

        @Nullable
        StreamName after;

        boolean asking;
        boolean atEnd;
        boolean listed = true;
        int pagesOut;

        Puller(Job job) {
            this.job = job;
        }

        /** Long streams that are being written go first. They decide when a job ends, and they grow while they wait. */
        void begin() {
            List<StreamName> first = Collections.synchronizedList(new ArrayList<>());
            asking = true;
            shards.ask(
                    (shard, done) -> {
                        first.addAll(shard.context().sealer.longStreams());
                        done.run();
                    },
                    () -> {
                        if (first.isEmpty() || job.kind() == Job.Kind.DROP) {
                            asking = false;
                            pull();
                        } else {
                            ask(first.stream().sorted().limit(PAGE).toList());
                        }
                    });
        }

        void pull() {
            if (atEnd && pagesOut == 0 && !asking) {
                atEnd = false;
                pause();
            } else if (listed && !asking && !atEnd) {
                asking = true;
                ask(List.of());
            }
        }

        void ask(List<StreamName> only) {
            home.host.ask(
                    new NodeRequest.FindWork(home.self(), job.id(), after, PAGE, avoided, only),
                    reply -> take(reply, !only.isEmpty()));
        }

        void take(RegistryReply reply, boolean ahead) {
            if (!listed || !(reply instanceof RegistryReply.Work work)) {
                pause();
                return;
            }
            if (!ahead) {
                after = work.resumeAfter();
                atEnd = after == null;
            }
            pagesOut++;
            shards.share(
                    work.items(),
                    WorkItem::stream,
                    (shard, share, done) -> shard.moveScheduler().take(job, share, ahead, done),
                    () -> {
                        pagesOut--;
                        pull();
                    });
            shards.ask((shard, ready) -> shard.moveScheduler().whenHungry(job, ready), () -> {
                asking = false;
                pull();
            });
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
    private final Map<Long, Puller> pullers = new LinkedHashMap<>();
    private NodeList avoided = NodeList.EMPTY;
    private List<Job> limits = List.of();
    private boolean hurried;

    JobPoller(Shards shards) {
        this.shards = shards;
        this.home = shards.home();
    }

    void update(List<Job> jobs) {
        for (Puller puller : List.copyOf(pullers.values())) {
            if (jobs.stream().noneMatch(job -> job.id() == puller.job.id() && job.kind() == puller.job.kind())) {
                puller.listed = false;
                pullers.remove(puller.job.id());
                if (puller.job.kind() == Job.Kind.WAVE) {
                    shards.tell(shard -> shard.moveScheduler().cancelWaiting());
                }
            }
        }
        limit(jobs);
        hurry(jobs);
        if (!jobs.isEmpty()) {
            gatherAvoided(() -> {});
        }
        for (Job job : jobs) {
            if (!pullers.containsKey(job.id())) {
                Puller puller = new Puller(job);
                pullers.put(job.id(), puller);
                puller.begin();
            }
        }
    }

    private void gatherAvoided(Runnable then) {
        NodeList[] byShard = new NodeList[shards.count()];
        shards.ask(
                (shard, done) -> {
                    byShard[shard.context().index] = shard.context().setbacks.avoided();
                    done.run();
                },
                () -> {
                    avoided = Arrays.stream(byShard).reduce(NodeList.EMPTY, NodeList::union);
                    then.run();
                });
    }

    private void hurry(List<Job> jobs) {
        List<Job> due = jobs.stream().filter(job -> job.millisLeft() > 0).toList();
        if (hurried || !due.isEmpty()) {
            hurried = !due.isEmpty();
            double streamsPerSecond = due.stream()
                    .mapToDouble(job -> job.streamsLeft() * 1e3 / job.millisLeft())
                    .sum();
            long millis = due.stream().mapToLong(Job::millisLeft).min().orElse(0);
            shards.tell(shard -> shard.context().pacer.finishIn(streamsPerSecond / shards.count(), millis));
        }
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
}
