package io.streamlift.compare.kafka;

import static java.util.Objects.requireNonNull;

import io.streamlift.compare.drive.Store;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Workload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Each partition is written by one producer, which makes its batches as large as they can be.
 *
 * <p>Where a stream has a partition, its positions are offsets. Where streams share one, Kafka keeps no position for
 * them, so it is counted here: in the order of the acknowledgements, and again in the order of the log.
 */
public final class KafkaStore implements Store {
    private static final int CONSUMERS = 4;
    private static final Duration POLL_PATIENCE = Duration.ofSeconds(60);
    private static final byte[] NO_METADATA = new byte[0];

    private final Population population;
    private final Partitions partitions;
    private final List<TopicPartition> byNumber;
    private final KafkaCluster cluster;
    private final Topics topics;
    private final List<KafkaProducer<byte[], byte[]>> producers;
    private final AtomicIntegerArray acknowledged;

    private KafkaStore(Workload workload, boolean keyed, Tuning tuning, Path dir) {
        population = new Population(workload, 1);
        partitions =
                new Partitions(keyed ? tuning.number("keyed-partitions") : workload.streams(), workload.nodes(), keyed);
        byNumber = partitions.all();
        acknowledged = new AtomicIntegerArray(workload.streams());
        cluster = new KafkaCluster(dir, workload.nodes(), tuning);
        topics = new Topics(cluster, partitions, tuning);
        Map<String, Object> settings = new TreeMap<>(tuning.under("producer."));
        settings.put("bootstrap.servers", cluster.addresses());
        producers = Stream.generate(
                        () -> new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()))
                .limit(tuning.number("producers"))
                .toList();
    }

    public static KafkaStore start(
            Workload workload, boolean keyed, Tuning tuning, @Nullable Path parent, Display display)
            throws IOException {
        Path dir = parent == null
                ? Files.createTempDirectory("kafka-")
                : Files.createTempDirectory(Files.createDirectories(parent), "kafka-");
        display.say("Starting " + workload.nodes() + " brokers and their controllers in " + dir + ".");
        KafkaStore store = new KafkaStore(workload, keyed, tuning, dir);
        try {
            store.cluster.start();
            store.topics.create(workload.factor());
            if (!workload.waves().isEmpty()) {
                store.topics.throttle();
            }
            // A partition that is still being made refuses its first batch and may then take a later one out of turn.
            store.topics.ends();
            return store;
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    @Override
    public CompletableFuture<?> load(int stream, List<Event> events) {
        return CompletableFuture.allOf(
                events.stream().map(event -> append(0, stream, event)).toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public CompletableFuture<Long> append(int lane, int stream, Event event) {
        int number = partitions.of(stream);
        TopicPartition partition = byNumber.get(number);
        byte[] key = partitions.keyed() ? population.name(stream).utf8() : null;
        CompletableFuture<Long> position = new CompletableFuture<>();
        var _ = producers
                .get(number % producers.size())
                .send(
                        new ProducerRecord<>(partition.topic(), partition.partition(), key, event.data()),
                        (stored, error) -> {
                            if (error != null) {
                                position.completeExceptionally(error);
                            } else {
                                position.complete(
                                        partitions.keyed() ? acknowledged.getAndIncrement(stream) : stored.offset());
                            }
                        });
        return position;
    }

    @Override
    public void grow(int factor) {
        topics.grow(factor);
    }

    @Override
    public void readBack(Reader reader) {
        Map<TopicPartition, Long> ends = topics.ends();
        int[] positions = new int[population.size()];
        byNumber.stream()
                .collect(Collectors.groupingBy(partition -> partitions.numberOf(partition) % CONSUMERS))
                .values()
                .parallelStream()
                .forEach(share -> consume(
                        share,
                        share.stream()
                                .mapToLong(partition -> requireNonNull(ends.get(partition)))
                                .sum(),
                        positions,
                        reader));
    }

    @Override
    public double cpuSeconds() {
        return cluster.cpuSeconds();
    }

    @Override
    public void close() {
        producers.forEach(producer -> producer.close(Duration.ZERO));
        topics.close();
        cluster.close();
    }

    /** Stops early if records are not to be had, and the checker then finds them missing. */
    private void consume(List<TopicPartition> share, long records, int[] positions, Reader reader) {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", cluster.addresses(), "max.poll.records", 10_000, "receive.buffer.bytes", -1);
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(share);
            share.forEach(partition -> consumer.seek(partition, 0));
            for (long left = records; left > 0; ) {
                ConsumerRecords<byte[], byte[]> polled = consumer.poll(POLL_PATIENCE);
                left = polled.isEmpty() ? 0 : left - polled.count();
                for (TopicPartition partition : polled.partitions()) {
                    int number = partitions.numberOf(partition);
                    for (ConsumerRecord<byte[], byte[]> record : polled.records(partition)) {
                        int stream = partitions.keyed() ? population.indexOf(StreamName.decode(record.key())) : number;
                        long position = partitions.keyed() ? positions[stream]++ : record.offset();
                        reader.event(stream, new StoredEvent(position, record.timestamp(), eventOf(record.value())));
                    }
                }
            }
        }
    }

    /** A payload begins with its id, so Kafka need not store that a second time. */
    private static Event eventOf(byte[] payload) {
        ByteBuffer id = ByteBuffer.wrap(payload);
        return new Event(new UUID(id.getLong(), id.getLong()), "", NO_METADATA, payload, false);
    }
}
