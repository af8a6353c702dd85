package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.RecordFiles;
import io.streamlift.faults.history.Recorder;
import io.streamlift.faults.load.Access;
import io.streamlift.faults.load.Clients;
import io.streamlift.faults.load.Operator;
import io.streamlift.faults.load.Population;
import io.streamlift.faults.load.Survey;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.Retention;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The short fault runs hold no stream after a recovery. This shows that a long one knows a real hold by its explanation and its refusal. */
class HeldStreamExcuseTest {
    @TempDir
    Path record;

    @Test
    void aHeldStreamIsExcusedOnceAnAppendHasBeenRefused() throws Exception {
        Population population = new Population("held", 1);
        String stream = population.busySteadyStream();
        try (TestCluster cluster = new TestCluster("held-excuse", 3);
                Recorder recorder = new Recorder(record, _ -> {})) {
            loseAndRecover(cluster, stream);
            List<String> seeds = cluster.local.addresses();
            try (Operator operator = new Operator(seeds, Access.PLAIN, recorder);
                    Clients clients =
                            new Clients(new Clients.Reach(seeds, List.of(), Access.PLAIN, false), false, recorder);
                    Survey survey = new Survey(recorder, operator, clients, population, 1)) {
                operator.recovered(stream);

                assertThat(operator.awaitHealth()).isTrue();
                survey.waitingStreams(() -> Set.of(stream));
            }
        }

        List<Entry> entries = IntStream.range(0, RecordFiles.PARTS)
                .mapToObj(part -> RecordFiles.read(record, part))
                .flatMap(List::stream)
                .toList();
        assertThat(entries).filteredOn(Entry.Append.class::isInstance).hasSizeGreaterThanOrEqualTo(2);
        assertThat(entries.getLast()).isInstanceOfSatisfying(Entry.Surveyed.class, surveyed -> {
            assertThat(surveyed.claim()).isEqualTo(Entry.Claim.WAITS);
            assertThat(surveyed.outcome()).isIn(Outcome.REFUSED, Outcome.UNKNOWN);
        });
    }

    private static void loseAndRecover(TestCluster cluster, String stream) throws InterruptedException {
        cluster.appendToEach(List.of(stream));
        cluster.client.retention(stream).limit(100_000, Retention.UNLIMITED).join();
        LocalProcess owner = cluster.homeOf(stream);
        owner.kill();
        eventually("it waits", () -> cluster.status().waiting() == 1);
        cluster.cli("node retire " + owner.name() + " --force").succeeded();
        String recover = "stream recover --all --accept-data-loss --from-dir "
                + owner.dataDir().resolve("node");
        eventually("it is recovered", () -> cluster.cli(recover).out().contains(stream + " is recovered"));
        eventually("it is held", () -> cluster.status().waiting() == 1);
    }
}
