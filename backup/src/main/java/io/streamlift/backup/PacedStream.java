package io.streamlift.backup;

import io.streamlift.backup.run.Pacer;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.Transfer;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.MetadataReceipt;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The calls on one stream, each in its turn. */
final class PacedStream implements StreamSource {
    private final StreamliftClient client;
    private final StreamName name;
    private final Transfer stream;
    private final Pacer pacer;
    private final int knownEpoch;

    PacedStream(StreamliftClient client, StreamName name, Pacer pacer) {
        this(client, name, pacer, 0);
    }

    /** The registry has shown {@code knownEpoch}, which the leader may not have heard of. */
    PacedStream(StreamliftClient client, StreamName name, Pacer pacer, int knownEpoch) {
        this.knownEpoch = knownEpoch;
        this.client = client;
        this.name = name;
        this.pacer = pacer;
        stream = client.transfer(name);
    }

    @Override
    public Response.Surveyed survey() {
        return pacer.ask(() -> stream.survey(knownEpoch));
    }

    @Override
    public Described metadata() {
        StreamMetadata latest = askMetadata(null).latest();
        MetadataReceipt receipt =
                latest == null ? null : askMetadata(latest.event().id()).receipt();
        return new Described(latest, receipt == null ? 0 : receipt.epoch());
    }

    @Override
    public Response.Page read(long from, int limit, int estimatedBytes) {
        return pacer.transfer(
                estimatedBytes,
                () -> stream.read(from, from + limit),
                answer -> answer.events().sizeBytes());
    }

    /** As {@link Transfer#importEvents(long, EventBlock, ImportedBirths)}. */
    void store(long position, EventBlock events, ImportedBirths births) {
        pacer.transfer(
                events.sizeBytes(), () -> stream.importEvents(position, events, births), _ -> events.sizeBytes());
    }

    /** Has the registry and the leader note the restore, and returns false if the record has changed in another way meanwhile. */
    boolean recordRestore(StreamRecord record, ForcedRecovery restore) {
        var request = new AdminRequest.RecordRestore(name, record.epoch(), restore);
        List<StreamRecord> after = pacer.ask(() -> client.admin().send(request, RegistryReply.Records.class))
                .records();
        return after.isEmpty()
                || pacer.ask(() -> stream.survey(after.getFirst().epoch()))
                        .record()
                        .recovery()
                        .equals(record.recovery().taking(restore));
    }

    void restoreMetadata(StreamMetadata saved) {
        pacer.ask(() -> client.metadata(name.toString()).restore(saved.asEvent()));
    }

    private RegistryReply.Metadata askMetadata(@Nullable UUID id) {
        return pacer.ask(
                () -> client.admin().send(new AdminRequest.GetMetadata(name, id), RegistryReply.Metadata.class));
    }
}
