package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.MetadataReceipt;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.MetadataTable;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StreamMetadataTest {
    private static final StreamName STREAM = StreamName.of("s");
    private static final Retention LIMITED = new Retention(0, 0, 3, false);

    private final Scene scene = new Scene(1);

    StreamMetadataTest() {
        scene.create(1, "s");
    }

    @Test
    void metadataAndLimitsAreStoredTogetherAndSurviveARestart() {
        scene.change(1, set(STREAM, 1, metadata(0)));

        scene.registry = new Registry(scene.store);

        assertThat(scene.record(STREAM).retention()).isEqualTo(LIMITED);
        var receipt =
                new MetadataReceipt(0, 2, StreamMetadata.checksumOf(metadata(0).event()));
        assertThat(ask(STREAM, 0)).isEqualTo(new RegistryReply.Metadata(metadata(0), receipt, false, false));
    }

    @Test
    void aSetForAnotherEpochStoresNeitherAndSaysSo() {
        var reply = (RegistryReply.Records)
                scene.ask(new NodeRequest.Change(scene.node(1).disk(), List.of(set(STREAM, 2, metadata(0)))));

        assertThat(reply.unmade()).containsExactly(0);
        assertThat(scene.record(STREAM).retention()).isEqualTo(Retention.EVERYTHING);
        assertThat(ask(STREAM, 0)).isEqualTo(new RegistryReply.Metadata(null, null, false, false));
    }

    @Test
    void limitsThatAreChangedInAnotherWayMakeARevision() {
        scene.change(1, set(STREAM, 1, metadata(0)));
        scene.change(1, new RecordChange.Retain(STREAM, 2, LIMITED.from(1)));
        assertThat(ask(STREAM, 0).latest()).as("after a truncation").isEqualTo(metadata(0));

        scene.change(1, new RecordChange.Retain(STREAM, 3, new Retention(1, 0, 100, false)));

        assertThat(ask(STREAM, 0).latest()).isNotNull().satisfies(latest -> {
            assertThat(latest.revision()).isOne();
            assertThat(StreamMetadata.newLimitsIn(latest.event())).isEqualTo(new StreamMetadata.NewLimits(0, 100));
            assertThat(latest.event().data()).isEqualTo(metadata(0).event().data());
        });
        assertThat(ask(STREAM, 0).receipt()).as("for a retry of the set").returns(0L, MetadataReceipt::revision);
    }

    @Test
    void aDeletionForGoodTakesItsOwnMetadataAndNoNeighbours() {
        StreamName neighbour = StreamName.of("s2");
        scene.create(1, "s2");
        scene.change(1, set(STREAM, 1, metadata(0)), set(neighbour, 1, metadata(0)));

        scene.change(1, new RecordChange.Retain(STREAM, 2, new Retention(0, 0, 3, true)));

        assertThat(ask(STREAM, 0)).isEqualTo(new RegistryReply.Metadata(null, null, false, true));
        assertThat(ask(neighbour, 0).latest()).isEqualTo(metadata(0));
    }

    @Test
    void onlyTheOldestReceiptMakesRoom() {
        for (int revision = 0; revision <= MetadataTable.RECEIPTS_KEPT; revision++) {
            scene.change(1, set(STREAM, revision + 1, metadata(revision)));
            if (revision == 1) {
                scene.pass(241_000);
            }
        }

        assertThat(ask(STREAM, 0).receipt()).isNull();
        assertThat(ask(STREAM, 1).receipt()).isNotNull();
    }

    @Test
    void aReceiptLastsAsLongAsItsRetriesHoweverManySetsFollow() {
        for (int revision = 0; revision <= 2 * MetadataTable.RECEIPTS_KEPT; revision++) {
            scene.change(1, set(STREAM, revision + 1, metadata(revision)));
            if (revision == MetadataTable.RECEIPTS_KEPT) {
                assertThat(ask(STREAM, 0).receipt()).isNotNull();
                scene.pass(241_000);
            }
        }

        assertThat(ask(STREAM, 0).receipt()).isNull();
        assertThat(ask(STREAM, MetadataTable.RECEIPTS_KEPT).receipt()).isNull();
    }

    @Test
    void theLastReplacedRevisionsAreKept() {
        int latest = MetadataTable.REVISIONS_KEPT + 2;
        for (int revision = 0; revision <= latest; revision++) {
            scene.change(1, set(STREAM, revision + 1, metadata(revision)));
        }

        assertThat(List.of(0, 2, 3, latest - 1, latest, latest + 1))
                .map(from ->
                        ((RegistryReply.Metadata) scene.ask(new AdminRequest.GetMetadata(STREAM, null, from))).latest())
                .containsExactly(
                        metadata(2),
                        metadata(2),
                        metadata(3),
                        metadata(latest - 1),
                        metadata(latest),
                        metadata(latest));
    }

    @Test
    void theStreamInWhichTheFirstReleaseKeptItIsReported() {
        scene.create(1, "s$$");

        assertThat(ask(STREAM, 0).hasOldStream()).isTrue();
        assertThat(ask(StreamName.of("x".repeat(255)), 0).hasOldStream()).isFalse();
    }

    @Test
    void newLimitsRaiseTheRevisionOfTheFirstReleasesMetadataToo() {
        scene.create(1, "s$$");

        scene.change(1, new RecordChange.Retain(STREAM, 1, LIMITED));

        assertThat(ask(STREAM, 0).latest())
                .returns(1_000_000_000L, StreamMetadata::revision)
                .returns(true, StreamMetadata::hasItsDataInOldStream);
    }

    @Test
    void newLimitsOfAStreamWithNoMetadataLeaveOnlyAReceipt() {
        scene.change(1, new RecordChange.Retain(STREAM, 1, Retention.EVERYTHING.from(1)));
        assertThat(askForLimitsAlone(STREAM).receipt()).as("after a truncation").isNull();

        scene.change(1, new RecordChange.Retain(STREAM, 2, LIMITED.from(1)));
        assertThat(askForLimitsAlone(STREAM).receipt()).isNotNull();
        assertThat(askForLimitsAlone(STREAM).latest()).isNull();

        scene.change(1, new RecordChange.Retain(STREAM, 3, new Retention(1, 0, 3, true)));
        assertThat(askForLimitsAlone(STREAM).receipt())
                .as("once it is deleted for good")
                .isNull();
    }

    @Test
    void soDoRestoredLimits() {
        var limited = new NewStream(StreamName.of("limited"), 1, LIMITED);
        var unlimited = new NewStream(StreamName.of("unlimited"), 1, Retention.EVERYTHING.from(1));

        scene.ask(new AdminRequest.CreateStreams(List.of(limited, unlimited)));

        assertThat(askForLimitsAlone(limited.stream()).receipt()).isNotNull();
        assertThat(askForLimitsAlone(unlimited.stream()).receipt()).isNull();
    }

    private RegistryReply.Metadata askForLimitsAlone(StreamName stream) {
        return (RegistryReply.Metadata)
                scene.ask(new AdminRequest.GetMetadata(stream, MetadataReceipt.OF_LIMITS_ALONE));
    }

    static StreamMetadata metadata(long revision) {
        return new StreamMetadata(
                revision, 5, new Event(new UUID(1, revision), "$metadata", new byte[0], new byte[] {'{', '}'}, true));
    }

    private static RecordChange set(StreamName stream, int epoch, StreamMetadata metadata) {
        return new RecordChange.SetMetadata(new RecordChange.Retain(stream, epoch, LIMITED), metadata);
    }

    private RegistryReply.Metadata ask(StreamName stream, long revision) {
        return (RegistryReply.Metadata) scene.ask(
                new AdminRequest.GetMetadata(stream, metadata(revision).event().id()));
    }
}
