package io.streamlift.faults.check;

import static io.streamlift.faults.check.Story.ANY;
import static io.streamlift.faults.check.Story.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Outcome;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks of tokens can fail, and so can that of gRPC while the registry is away. */
class DoctoredAccessTest {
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
    void grpcMustBeServedWhileOnlyTheRegistryIsHarmed() {
        assertThat(refusedDuring("KILL_NODE")).isEmpty();
        assertThat(refusedDuring("KILL_REGISTRY"))
                .containsExactly("AVAILABILITY a settled stream at factor 3 was not served in 5 s");
    }

    private List<String> probed(boolean rightful, Outcome outcome) {
        Story story = new Story(dir);
        story.add(new Entry.Probe(story.tick(), "a token", "java", "READ", rightful, outcome));
        return story.endsWith(0, 1, 2).violations();
    }

    private List<String> refusedDuring(String episode) {
        Story story = new Story(dir);
        story.add(new Entry.Note(story.tick(), "episode", episode)).add(new Entry.Span(story.tick(), SECOND, false));
        story.call(Entry.GRPC + "node", 3, 1, ANY, Outcome.REFUSED, ANY, ANY);
        return story.pass(SECOND).endsWith(0, 1, 2).violations();
    }
}
