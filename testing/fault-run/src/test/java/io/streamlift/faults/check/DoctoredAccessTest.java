package io.streamlift.faults.check;

import static io.streamlift.faults.check.Story.ANY;
import static io.streamlift.faults.check.Story.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Outcome;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks of tokens can fail, and so can those of gRPC and of time that an extended run adds. */
class DoctoredAccessTest {
    private static final String UNSERVED = "AVAILABILITY a settled stream at factor 3 was not served in 5 s";

    @TempDir
    Path dir;

    @Test
    void anIntruderMustLearnNothing() {
        assertThat(probed(false, Outcome.DENIED)).isEmpty();
        assertThat(probed(false, Outcome.REFUSED)).isEmpty();
        for (Outcome telling : List.of(Outcome.OK, Outcome.NO_SUCH_STREAM, Outcome.LOST)) {
            assertThat(probed(false, telling)).containsExactly("ACCESS a request with a token was answered " + telling);
        }
    }

    @Test
    void aGoodTokenMustNeverBeCalledWrong() {
        assertThat(probed(true, Outcome.OK)).isEmpty();
        assertThat(probed(true, Outcome.DENIED)).containsExactly("ACCESS a request with a token was answered DENIED");
        assertThat(new Story(dir)
                        .failed(3, 1, ANY, Outcome.DENIED)
                        .endsWith(0, 1, 2)
                        .violations())
                .containsExactly("ACCESS a request was denied that its token allows");
    }

    @Test
    void httpAndGrpcMustBeServedWhileOnlyTheRegistryIsHarmed() {
        for (String via : List.of("http://node", Entry.GRPC + "node")) {
            Consumer<Story> refused = story -> story.call(via, 3, 1, ANY, Outcome.REFUSED, ANY, ANY);
            assertThat(during("KILL_NODE", refused)).isEmpty();
            assertThat(during("KILL_REGISTRY", refused)).containsExactly(UNSERVED);
        }
    }

    @Test
    void onlyChangesOfRetentionMayWaitAndOnlyForTheRegistry() {
        Consumer<Story> truncation = story -> story.change(Change.truncate(1, ANY), Outcome.REFUSED);
        assertThat(during("KILL_REGISTRY", truncation)).isEmpty();
        assertThat(during("KILL_NODE", truncation)).containsExactly(UNSERVED);
        assertThat(during("KILL_REGISTRY", story -> story.change(Change.LOOK, Outcome.REFUSED)))
                .containsExactly(UNSERVED);
    }

    @Test
    void appendsMayWaitOnlyForAConditionalChangeThatWasOutAsTheRegistryFailed() {
        Consumer<Story> append = story -> story.failed(3, 1, ANY, Outcome.REFUSED);
        Consumer<Story> conditional = story -> story.change(Change.delete(false, 3), Outcome.UNKNOWN);
        Consumer<Story> plain = story -> story.change(Change.truncate(1, ANY), Outcome.UNKNOWN);
        Consumer<Story> later = story -> story.pass(2 * SECOND);
        Consumer<Story> read = story -> story.read(0, false, Outcome.REFUSED, List.of());
        assertThat(during("KILL_REGISTRY", conditional.andThen(append))).isEmpty();
        assertThat(during("KILL_REGISTRY", plain.andThen(append))).containsExactly(UNSERVED);
        assertThat(during("KILL_REGISTRY", later.andThen(conditional).andThen(append)))
                .containsExactly(UNSERVED);
        assertThat(during("KILL_REGISTRY", conditional.andThen(read))).containsExactly(UNSERVED);
    }

    @Test
    void theyMayWaitOnlyUntilThatChangeIsSettled() {
        Consumer<Story> append = story -> story.failed(4, 1, ANY, Outcome.REFUSED);
        Consumer<Story> answered = story -> story.change(Change.truncate(0, 3), Outcome.OK);
        Consumer<Story> open = story -> story.change(Change.truncate(0, 3), Outcome.UNKNOWN);
        Consumer<Story> later = story -> story.pass(7 * SECOND);
        Consumer<Story> taken = story -> story.acknowledged(1, 2, ANY, 1);
        assertThat(during("KILL_REGISTRY", open.andThen(later).andThen(append))).isEmpty();
        assertThat(during("KILL_REGISTRY_LEADER", open.andThen(append))).isEmpty();

        assertThat(during("KILL_REGISTRY", append.andThen(open))).containsExactly(UNSERVED);
        assertThat(during("KILL_REGISTRY", answered.andThen(append))).containsExactly(UNSERVED);
        assertThat(during("KILL_REGISTRY", open.andThen(later).andThen(taken).andThen(append)))
                .containsExactly(UNSERVED);
        assertThat(during("KILL_REGISTRY_LEADER", open.andThen(later).andThen(append)))
                .containsExactly(UNSERVED);
    }

    @Test
    void andOnlyForAChangeThatCanHaveClosedTheStream() {
        Consumer<Story> append = story -> story.failed(4, 1, ANY, Outcome.REFUSED);
        Consumer<Story> tooLate = story -> story.change(Change.truncate(0, 2), Outcome.UNKNOWN);
        Consumer<Story> five = story -> story.change(Change.limit(5, 0), Outcome.OK);
        Consumer<Story> nine = story -> story.change(Change.limit(9, 0), Outcome.OK);
        Consumer<Story> seven = story -> story.change(Change.limit(7, 0), Outcome.UNKNOWN);
        assertThat(during("KILL_REGISTRY", five.andThen(seven).andThen(append))).isEmpty();

        assertThat(during("KILL_REGISTRY", tooLate.andThen(append))).containsExactly(UNSERVED);
        assertThat(during("KILL_REGISTRY", five.andThen(nine).andThen(seven).andThen(append)))
                .containsExactly(UNSERVED);
    }

    @Test
    void aGrpcConnectionMayBreakButNotBeGarbled() {
        assertThat(brokenBy("UNAVAILABLE: io exception")).isEmpty();
        assertThat(brokenBy("INTERNAL: http2 exception"))
                .containsExactly("REFUSAL a gRPC connection carried what is not HTTP/2");
    }

    private List<String> brokenBy(String status) {
        Story story = new Story(dir);
        story.add(new Entry.Read(
                story.stream,
                Entry.GRPC + "node",
                story.tick(),
                story.tick(),
                0,
                1,
                false,
                Outcome.UNKNOWN,
                List.of(),
                status));
        return story.endsWith(0, 1, 2).violations();
    }

    private List<String> probed(boolean rightful, Outcome outcome) {
        Story story = new Story(dir);
        story.add(new Entry.Probe(story.tick(), "a token", "java", "READ", rightful, outcome));
        return story.endsWith(0, 1, 2).violations();
    }

    private List<String> during(String episode, Consumer<Story> request) {
        Story story = new Story(dir).add(new Entry.Extended(0));
        story.add(new Entry.Note(story.tick(), "episode", episode))
                .add(new Entry.Span(story.tick(), 9 * SECOND, false));
        request.accept(story);
        return story.pass(9 * SECOND).endsWith(0, 1, 2).violations();
    }
}
