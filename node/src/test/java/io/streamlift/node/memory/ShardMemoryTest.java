package io.streamlift.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.replica.IdBudget;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.budget.HeapPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardMemoryTest {
    private static final Set<Claim> RESIDENT = EnumSet.of(Claim.IDLE_REPLICAS, Claim.SUBSCRIPTIONS, Claim.IDS);

    /** Three copies of the largest append, two pieces for peers, and three pages. */
    private static final long OVERSHOOT_BYTES = 5L * Limits.MAX_APPEND_BYTES + 3L * Limits.MAX_EVENT_BYTES;

    @ParameterizedTest
    @ValueSource(longs = {256, 512, 1_000, 3_200, 4_096})
    void allClaimsOfAllLoopsFitTheCoresPartOfTheHeapInAnyOrder(long heapMib) {
        HeapPlan plan = new HeapPlan(heapMib << 20);
        List<Claim> claims = new ArrayList<>(EnumSet.allOf(Claim.class));
        for (int seed = 0; seed < 100; seed++) {
            CoreMemory node = new CoreMemory(plan.coreBytes(), plan.mostLoops());
            List<ShardMemory> shards = Stream.generate(() -> new ShardMemory(node))
                    .limit(plan.mostLoops())
                    .toList();
            Random random = new Random(seed);
            Collections.shuffle(claims, random);

            claims.forEach(claim -> takeAll(shards.get(random.nextInt(shards.size())), claim));

            assertThat(shards.stream()
                            .mapToLong(shard -> shard.heldBytes() + OVERSHOOT_BYTES)
                            .sum())
                    .isBetween(plan.coreBytes() / 10 * 9, plan.coreBytes());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {64, 160, 256, 4_096})
    void whatStaysResidentLeavesRoomForReadsAndTheLargestAppend(long heapMib) {
        ShardMemory shard = new ShardMemory(new CoreMemory(new HeapPlan(heapMib << 20).coreBytes(), 16));
        RESIDENT.forEach(claim -> takeAll(shard, claim));

        assertThat(shard.meterTransient(() -> 0).hasRoomFor(Claim.READS)).isTrue();
        assertThat(shard.meterTransient(() -> Limits.MAX_APPEND_BYTES).hasRoomFor(Claim.REQUESTS))
                .isTrue();
    }

    @Test
    void replicasThatHaveGrownUnderTheirTailsHoldUpNoRequestLoadOrBusyStream() {
        long memoryBytes = new HeapPlan(256 << 20).coreBytes();
        CoreMemory node = new CoreMemory(memoryBytes, 1);
        ShardMemory.Meter tailed = new ShardMemory(node).meterResident(() -> memoryBytes);

        assertThat(List.of(Claim.LOADS, Claim.READS, Claim.REQUESTS, Claim.REPLICATION))
                .allMatch(tailed::hasRoomFor);
        assertThat(new IdBudget(node, memoryBytes).mayGrow(1 << 20)).isTrue();
        assertThat(tailed.hasRoomFor(Claim.SUBSCRIPTIONS)).isFalse();
    }

    private static void takeAll(ShardMemory shard, Claim claim) {
        AtomicLong bytes = new AtomicLong();
        ShardMemory.Meter meter =
                RESIDENT.contains(claim) ? shard.meterResident(bytes::get) : shard.meterTransient(bytes::get);
        while (meter.hasRoomFor(claim)) {
            bytes.addAndGet(64 << 10);
        }
    }
}
