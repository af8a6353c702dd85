package io.streamlift.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.node.recovery.RecoveryPlan.Copy;
import io.streamlift.node.recovery.RecoveryPlan.Share;
import io.streamlift.node.recovery.RecoveryPlan.Stretch;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Five members elect, append and replicate at random, and the stream is recovered again and again from any copies that
 * they ever had, some with holes. Each recovery must give a prefix of one log, which has nothing that an earlier one gave up.
 */
class RecoveryModelTest {
    private static final int SEEDS = Integer.getInteger("seeds", 200);
    private static final int MEMBERS = 5;
    private static final int MAJORITY = 3;
    private static final int MARK = -1;

    @Test
    void recoveriesNeverSpliceHistories() {
        for (int seed = 0; seed < SEEDS; seed++) {
            try {
                new Model(seed).play();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    private record Entry(Point end, int event) {}

    /** The first {@code committed} of its entries are known to be. */
    private record Log(int epoch, List<Entry> entries, int committed) {
        Point pointAfter(int count) {
            return count == 0 ? Point.START : entries.get(count - 1).end;
        }

        Point last() {
            return pointAfter(entries.size());
        }

        Point committedPoint() {
            return pointAfter(committed);
        }

        List<Entry> eventEntries() {
            return entries.stream().filter(entry -> entry.event != MARK).toList();
        }

        List<Integer> events() {
            return eventEntries().stream().map(Entry::event).toList();
        }

        Run read(long position) {
            Entry entry = eventEntries().get((int) position);
            var event = new Event(new UUID(0, entry.event), "", new byte[0], new byte[0], false);
            return new Run(entry.end.ballot(), position, EventBlock.of(List.of(event)));
        }

        Log plus(Ballot ballot, int event) {
            Entry added = new Entry(new Point(ballot, last().position() + (event == MARK ? 0 : 1)), event);
            return new Log(
                    epoch, Stream.concat(entries.stream(), Stream.of(added)).toList(), committed);
        }
    }

    private static final class Member {
        Log log;

        Member(Log log) {
            this.log = log;
        }
    }

    private static final class Model {
        final Random random;
        final List<Log> everHeld = new ArrayList<>();
        StreamRecord record = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);
        int events;

        Model(int seed) {
            random = new Random(new SplittableRandom(seed).nextLong());
        }

        void play() {
            Log successor = new Log(record.epoch(), List.of(), 0);
            for (int recoveries = 0; recoveries < 5; recoveries++) {
                replicate(successor);
                for (int tries = 0; tries < 10; tries++) {
                    check(plan());
                }
                checkEveryPair();
                successor = recover(plan());
                everHeld.add(successor);
            }
        }

        void replicate(Log start) {
            List<Member> members = new ArrayList<>();
            while (members.size() < MEMBERS) {
                members.add(new Member(start));
            }
            for (int term = 1, terms = random.nextInt(5); term <= terms; term++) {
                Ballot ballot = new Ballot(record.epoch(), false, term, 1, 1);
                Collections.shuffle(members, random);
                Member leader = Collections.max(
                        members.subList(0, MAJORITY), Comparator.comparing(member -> member.log.last()));
                hold(leader, leader.log.plus(ballot, MARK));
                for (int steps = random.nextInt(random.nextBoolean() ? 5 : 30); steps > 0; steps--) {
                    if (random.nextInt(3) == 0) {
                        hold(leader, leader.log.plus(ballot, events++));
                    } else {
                        send(leader.log, members.get(random.nextInt(MEMBERS)));
                    }
                    commit(leader, members);
                }
            }
        }

        /** A follower takes the leader's commit point as far as its own log goes, whatever the ballot there. */
        void send(Log leader, Member to) {
            int count = Math.min(leader.entries.size(), 1 + random.nextInt(2 * leader.entries.size()));
            if (!to.log.entries.contains(leader.entries.get(count - 1))) {
                int committed = Math.max(to.log.committed, Math.min(count, leader.committed));
                hold(to, new Log(record.epoch(), leader.entries.subList(0, count), committed));
            }
        }

        void commit(Member leader, List<Member> members) {
            Log log = leader.log;
            Entry last = log.entries.getLast();
            if (members.stream().filter(each -> each.log.entries.contains(last)).count() >= MAJORITY) {
                hold(leader, new Log(log.epoch, log.entries, log.entries.size()));
            }
        }

        void hold(Member member, Log log) {
            member.log = log;
            everHeld.add(log);
        }

        void checkEveryPair() {
            List<Log> logs = everHeld.stream()
                    .filter(log -> log.epoch == record.epoch())
                    .distinct()
                    .toList();
            for (Log chosen : logs) {
                ForcedRecovery recovery = record.recovery()
                        .then(record.epoch() + 1, 0, Lineage.describe(chosen.last(), chosen.committedPoint()));
                for (Log other : logs) {
                    int shared = (int) Lineage.sharedEnd(recovery, other.epoch, other.last(), other.committedPoint())
                            .position();
                    assertThat(other.events().subList(0, shared))
                            .isEqualTo(chosen.events().subList(0, shared));
                    check(RecoveryPlan.of(record, List.of(copyOf(chosen), copyOf(other))));
                }
            }
        }

        RecoveryPlan<Log> plan() {
            List<Copy<Log>> copies = new ArrayList<>();
            for (int i = everHeld.isEmpty() ? 0 : 1 + random.nextInt(3); i > 0; i--) {
                copies.add(copyOf(everHeld.get(random.nextInt(everHeld.size()))));
            }
            return RecoveryPlan.of(record, copies);
        }

        /** Only committed events are sealed, and so only they can be damaged one by one. */
        Copy<Log> copyOf(Log log) {
            Point committed = log.committedPoint();
            int hole = 1 + random.nextInt(1 + 2 * (int) committed.position());
            List<Stretch> readable = new ArrayList<>();
            long from = 0;
            if (hole < committed.position()) {
                readable.add(new Stretch(0, log.eventEntries().get(hole - 1).end));
                from = hole + 1L;
            }
            if (from < log.last().position()) {
                readable.add(new Stretch(from, log.last()));
            }
            return new Copy<>(
                    log, log.epoch, 0, log.last(), committed, readable, RecoveryPlan.Hidden.NOTHING, log::read);
        }

        List<Integer> check(RecoveryPlan<Log> plan) {
            List<Integer> kept = new ArrayList<>();
            for (Share<Log> share : plan.shares()) {
                assertThat(share.stretch().from()).isEqualTo(kept.size());
                kept.addAll(share.copy().holder().events().subList(kept.size(), (int)
                        share.stretch().end().position()));
            }
            if (!kept.isEmpty()) {
                assertThat(everHeld.stream().filter(log -> log.epoch == record.epoch()))
                        .as("%s from %s", kept, plan.shares())
                        .anyMatch(log -> Collections.indexOfSubList(log.events(), kept) == 0);
            }
            return kept;
        }

        /** The heir knows all the events by the ballot of the last. */
        Log recover(RecoveryPlan<Log> plan) {
            List<Integer> kept = check(plan);
            var request = plan.request(StreamName.of("s"), "heir");
            int epoch = record.epoch() + 1;
            record = new StreamRecord(
                    epoch,
                    NodeList.of(1),
                    NodeList.EMPTY,
                    Retention.EVERYTHING,
                    record.recovery().then(epoch, request.source(), request.end()));
            Log successor = new Log(epoch, List.of(), 0);
            for (int event : kept) {
                successor = successor.plus(Point.ofRank(plan.rank()).ballot(), event);
            }
            return new Log(epoch, successor.entries, kept.size());
        }
    }
}
