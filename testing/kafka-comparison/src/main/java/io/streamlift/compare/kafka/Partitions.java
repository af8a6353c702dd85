package io.streamlift.compare.kafka;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Where streams lie. Partitions are numbered across topics, because the controller makes only so many at once.
 *
 * @param keyed whether streams share partitions, and are told apart by their records' keys
 */
record Partitions(int count, int brokers, boolean keyed) {
    private static final int PER_TOPIC = 1000;
    private static final String PREFIX = "streams-";

    int of(int stream) {
        return stream % count;
    }

    List<TopicPartition> all() {
        return IntStream.range(0, count)
                .mapToObj(number -> new TopicPartition(PREFIX + number / PER_TOPIC, number % PER_TOPIC))
                .toList();
    }

    int numberOf(TopicPartition partition) {
        return Integer.parseInt(partition.topic().substring(PREFIX.length())) * PER_TOPIC + partition.partition();
    }

    /** Leaders go round the brokers, and stay where they are when the factor changes. */
    List<Integer> replicas(TopicPartition partition, int factor) {
        int number = numberOf(partition);
        return IntStream.range(0, factor).mapToObj(i -> (number + i) % brokers).toList();
    }
}
