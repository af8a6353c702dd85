package io.streamlift.system;

import static io.streamlift.system.ModelledStream.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.system.ModelReaders.Answer;
import io.streamlift.system.ModelReaders.Question;
import io.streamlift.system.ModelReaders.Seen;
import io.streamlift.system.ModelReaders.SeenHead;
import io.streamlift.system.ModelReaders.Way;
import io.streamlift.system.ModelledStream.Shape;
import io.streamlift.system.ModelledStream.State;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * P1, P2: reads, scans and heads through every interface, while appends, erasures, truncations and limits race with them. The variables
 * {@code SEED} and {@code ROUNDS} give other and longer runs.
 */
class ReadModelTest {
    private static final long SEED = Long.parseLong(System.getenv().getOrDefault("SEED", "1"));
    private static final int ROUNDS = Integer.parseInt(System.getenv().getOrDefault("ROUNDS", "8"));
    private static final int HEADS_A_ROUND = 10;
    private static final List<Integer> LIMITS = List.of(70, 1_000, 1_000_000);
    private static final List<Shape> SHAPES = List.of(
            new Shape("large", 100_000, 3, ALL, false, 100),
            new Shape("marker", 10, 1, 1, false, Long.MAX_VALUE),
            new Shape("window", 10, 140, 2_500, false, 2_000_000),
            new Shape("truncated", 10, 140, ALL, true, 2_000_000));

    @TempDir
    Path dir;

    @Test
    @Timeout(1_200)
    void everyAnswerIsARunOfTheStreamThatEndsWhereItSays() throws Exception {
        NodeJs.install();
        TypeScriptProject.in(dir);
        String library =
                dir.resolve("node_modules/@streamlift/client/dist/index.js").toString();
        SplittableRandom random = new SplittableRandom(SEED);
        try (TestCluster cluster = new TestCluster("read-model", 1);
                ModelReaders readers = new ModelReaders(cluster, library)) {
            for (Shape shape : SHAPES) {
                SplittableRandom changes = random.split();
                ModelledStream stream = new ModelledStream(cluster.client, shape, changes);
                for (int i = 0; i < 40; i++) {
                    stream.change(changes);
                }
                AtomicBoolean done = new AtomicBoolean();
                var writer = CompletableFuture.runAsync(
                        () -> {
                            while (!done.get() && stream.sent.end() < shape.maxEnd()) {
                                stream.change(changes);
                            }
                        },
                        Thread.ofPlatform()::start);
                try {
                    for (int round = 0; round < ROUNDS; round++) {
                        askEveryWay(readers, stream, random);
                    }
                } finally {
                    done.set(true);
                    writer.join();
                }
            }
        }
    }

    private static void askEveryWay(ModelReaders readers, ModelledStream stream, SplittableRandom random)
            throws Exception {
        for (Way way : Way.values()) {
            State before = stream.acknowledged;
            double share = random.nextDouble();
            Long from = random.nextInt(3) > 0
                    ? null
                    : before.firstKept() + (long) (share * (before.end() - before.firstKept()));
            Question asked = new Question(
                    stream.shape.name(), from, random.nextInt(3) == 0, LIMITS.get(random.nextInt(LIMITS.size())));
            check(stream, before, way, asked, readers.read(way, asked));
        }
        for (int i = 0; i < HEADS_A_ROUND; i++) {
            for (Way way : List.of(Way.JAVA, Way.HTTP, Way.TYPESCRIPT)) {
                State before = stream.acknowledged;
                check(stream, before, way, readers.head(way, stream.shape.name()));
            }
        }
    }

    private static void check(ModelledStream stream, State before, Way way, Question asked, Answer answer) {
        List<Seen> events = answer.events();
        long mostGone = stream.sent.firstKept();
        String story = "seed %d: %s %s, between %s and %s, gave %d events"
                .formatted(SEED, way, asked, before, stream.sent, events.size());
        if (events.isEmpty()) {
            // No stream here is ever empty.
            assertThat(asked.backward() && asked.from() != null && asked.from() < mostGone)
                    .as(story)
                    .isTrue();
            return;
        }
        int step = asked.backward() ? -1 : 1;
        long first = events.getFirst().position();
        long next = first + (long) step * events.size();
        story += " from " + first + (answer.stopped() ? " and stopped" : "");
        for (int i = 0; i < events.size(); i++) {
            Seen event = events.get(i);
            boolean isRight = event.position() == first + (long) step * i
                    && event.position() >= before.firstKept()
                    && stream.hasEvent(event.position(), event.id());
            assertThat(isRight).as("%s, with %s at index %d", story, event, i).isTrue();
        }

        boolean beginsAtAnEnd = asked.backward()
                ? asked.from() == null && stream.mayHaveEndedAt(first + 1, before)
                : stream.mayHaveBegunAt(first, before) && (asked.from() == null || first > asked.from());
        assertThat(beginsAtAnEnd || Long.valueOf(first).equals(asked.from()))
                .as(story + ", which is no start")
                .isTrue();

        boolean isFull = way != Way.SCAN && events.size() == asked.limit();
        boolean endsAtAnEnd =
                asked.backward() ? stream.mayHaveBegunAt(next + 1, before) : stream.mayHaveEndedAt(next, before);
        boolean mayBeOvertaken = next < mostGone;
        boolean isRight = switch (way) {
            case JAVA, TYPESCRIPT, GRPC -> isFull || endsAtAnEnd || mayBeOvertaken;
            case SCAN, COMMAND -> answer.stopped() ? mayBeOvertaken : isFull || endsAtAnEnd;
            case HTTP ->
                answer.stopped()
                        ? mayBeOvertaken || (long) events.size() * stream.shape.eventBytes() > 2 << 20
                        : isFull || endsAtAnEnd;
        };
        assertThat(isRight).as(story + ", and ends wrongly at " + next).isTrue();
    }

    private static void check(ModelledStream stream, State before, Way way, SeenHead head) {
        Seen last = head.last();
        assertThat(last != null
                        && last.position() == head.end() - 1
                        && stream.hasEvent(last.position(), last.id())
                        && stream.mayHaveEndedAt(head.end(), before)
                        && stream.mayHaveBegunAt(head.firstKept(), before)
                        && (stream.shape.isTruncated()
                                || head.end() - head.firstKept() == Math.min(head.end(), stream.shape.maxCount())))
                .as(
                        "seed %d: %s gave %s of %s, between %s and %s",
                        SEED, way, head, stream.shape.name(), before, stream.sent)
                .isTrue();
    }
}
