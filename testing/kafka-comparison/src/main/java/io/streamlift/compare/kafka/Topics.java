package io.streamlift.compare.kafka;

import io.streamlift.workload.traffic.RunClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** What Kafka's operator does: makes the topics, and reassigns their partitions. */
final class Topics implements AutoCloseable {
    private static final long PATIENCE_NANOS = 300 * RunClock.SECOND;
    private static final int MOST_IN_A_REQUEST = 1000;

    private final KafkaCluster cluster;
    private final Partitions partitions;
    private final Tuning tuning;
    private final Admin admin;
    private final Map<String, List<TopicPartition>> topics;

    Topics(KafkaCluster cluster, Partitions partitions, Tuning tuning) {
        this.cluster = cluster;
        this.partitions = partitions;
        this.tuning = tuning;
        this.admin = Admin.create(Map.of(
                "bootstrap.servers",
                cluster.addresses(),
                "default.api.timeout.ms",
                300_000,
                "retry.backoff.max.ms",
                200,
                "reconnect.backoff.max.ms",
                200));
        this.topics = partitions.all().stream().collect(Collectors.groupingBy(TopicPartition::topic));
    }

    /** Returns when the brokers have heard of them. */
    void create(int factor) {
        await("the brokers to start", () -> {
            KafkaFuture<Integer> brokers = admin.describeCluster().nodes().thenApply(Collection::size);
            await("an answer", brokers::isDone);
            return get(brokers) == partitions.brokers();
        });
        Map<String, String> configs = new TreeMap<>();
        // During a reassignment the new replicas count toward the factor at once, and a minimum of 2 would refuse
        // appends.
        configs.put("min.insync.replicas", Integer.toString(factor / 2 + 1));
        configs.putAll(tuning.under("topic."));
        topics.forEach((name, members) -> {
            Map<Integer, List<Integer>> replicas = members.stream()
                    .collect(Collectors.toMap(
                            TopicPartition::partition, partition -> partitions.replicas(partition, factor)));
            get(admin.createTopics(List.of(new NewTopic(name, replicas).configs(configs)))
                    .all());
        });
        await("the topics to be made", () -> isInSync(factor));
    }

    /** Sets the limits that {@code kafka-reassign-partitions --throttle} would. They hold back only replicas not in sync. */
    void throttle() {
        int bytesPerSecond = tuning.number("throttle-bytes");
        if (bytesPerSecond == 0) {
            return;
        }
        Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
        for (int broker = 0; broker < partitions.brokers(); broker++) {
            changes.put(
                    new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(broker)),
                    onBothSides("rate", Integer.toString(bytesPerSecond)));
        }
        topics.keySet()
                .forEach(name ->
                        changes.put(new ConfigResource(ConfigResource.Type.TOPIC, name), onBothSides("replicas", "*")));
        get(admin.incrementalAlterConfigs(changes).all());
    }

    /** Keeps up to {@code moves} partitions in mid-move, and tops them up whenever half have finished. */
    void grow(int factor) {
        int moves = tuning.number("moves") == 0 ? partitions.count() : tuning.number("moves");
        Deque<TopicPartition> waiting = new ArrayDeque<>(partitions.all());
        await("the reassignment", () -> {
            int moving = get(admin.listPartitionReassignments().reassignments()).size();
            boolean done = moving == 0 && waiting.isEmpty();
            for (int room = moving <= moves / 2 ? moves - moving : 0;
                    room > 0 && !waiting.isEmpty();
                    room -= MOST_IN_A_REQUEST) {
                reassign(waiting, Math.min(room, MOST_IN_A_REQUEST), factor);
            }
            return done;
        });
        await("the brokers to hear of it", () -> isInSync(factor));
    }

    /** The offset after each partition's last record. */
    Map<TopicPartition, Long> ends() {
        Map<TopicPartition, OffsetSpec> latest =
                partitions.all().stream().collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
        return get(admin.listOffsets(latest).all()).entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, end -> end.getValue().offset()));
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private void reassign(Deque<TopicPartition> waiting, int most, int factor) {
        Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
        while (moves.size() < most && !waiting.isEmpty()) {
            TopicPartition partition = waiting.remove();
            moves.put(partition, Optional.of(new NewPartitionReassignment(partitions.replicas(partition, factor))));
        }
        get(admin.alterPartitionReassignments(moves).all());
    }

    private boolean isInSync(int factor) {
        try {
            return get(admin.describeTopics(topics.keySet()).allTopicNames()).values().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .allMatch(partition -> partition.isr().size() == factor);
        } catch (CompletionException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                return false;
            }
            throw e;
        }
    }

    private static List<AlterConfigOp> onBothSides(String what, String value) {
        return List.of("leader", "follower").stream()
                .map(side -> new AlterConfigOp(
                        new ConfigEntry(side + ".replication.throttled." + what, value), AlterConfigOp.OpType.SET))
                .toList();
    }

    private void await(String what, BooleanSupplier done) {
        BooleanSupplier doneOrDead = () -> {
            cluster.requireRunning();
            return done.getAsBoolean();
        };
        if (!new RunClock().await(doneOrDead, PATIENCE_NANOS)) {
            throw new IllegalStateException("gave up waiting for " + what);
        }
    }

    private static <T> T get(KafkaFuture<T> future) {
        return future.toCompletionStage().toCompletableFuture().join();
    }
}
