package io.streamlift.faults.load;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Seen;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.kurrent.Wire;
import io.streamlift.protocol.stream.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The KurrentDB API of one node, in Streamlift's terms: a length is one more than the last revision.
 *
 * @param everyLink where its tails resume
 */
record GrpcApi(GrpcLink link, List<GrpcLink> everyLink, String token, Payloads payloads) implements Api {
    static final MethodDescriptor<Wire.ReadRequest, Wire.ReadReply> READ =
            GrpcLink.method("Read", Wire.ReadRequest.getDefaultInstance(), Wire.ReadReply.getDefaultInstance());
    static final Wire.Nothing NOTHING = Wire.Nothing.getDefaultInstance();

    private static final MethodDescriptor<Wire.AppendPart, Wire.AppendReply> APPEND =
            GrpcLink.method("Append", Wire.AppendPart.getDefaultInstance(), Wire.AppendReply.getDefaultInstance());
    private static final MethodDescriptor<Wire.Batch, Wire.BatchReply> BATCH_APPEND =
            GrpcLink.method("BatchAppend", Wire.Batch.getDefaultInstance(), Wire.BatchReply.getDefaultInstance());
    private static final MethodDescriptor<Wire.Deletion, Wire.Nothing> DELETE =
            GrpcLink.method("Delete", Wire.Deletion.getDefaultInstance(), NOTHING);
    private static final MethodDescriptor<Wire.Deletion, Wire.Nothing> TOMBSTONE =
            GrpcLink.method("Tombstone", Wire.Deletion.getDefaultInstance(), NOTHING);
    private static final String BYTES = "application/octet-stream";

    @Override
    public String name() {
        return Entry.GRPC + link.address();
    }

    /** Half go by each of the two methods. */
    @Override
    public AppendAnswer append(String stream, long expected, List<Event> events) {
        Wire.Target target = target(stream, expected);
        List<Wire.NewEvent> sent = events.stream().map(GrpcApi::encode).toList();
        return events.getFirst().id().getLeastSignificantBits() % 2 == 0 ? append(target, sent) : batch(target, sent);
    }

    @Override
    public ReadAnswer read(String stream, long from, int limit, boolean backward) {
        var origin = from == Entry.NOWHERE
                ? origin(stream).setEnd(NOTHING)
                : origin(stream).setRevision(from);
        var request = Wire.ReadRequest.newBuilder()
                .setOptions(options(origin).setBackward(backward).setCount(limit));
        List<Wire.ReadReply> replies = new ArrayList<>();
        GrpcLink.End end = link.call(READ, token, List.of(request.build()), replies::add);
        List<Seen> seen = replies.stream()
                .filter(Wire.ReadReply::hasFound)
                .map(this::identify)
                .toList();
        boolean missing = replies.stream().anyMatch(Wire.ReadReply::hasNotFound);
        return new ReadAnswer(missing ? Outcome.NO_SUCH_STREAM : outcome(end), seen, end.detail());
    }

    @Override
    public Runnable subscribe(String stream, long from, Tail tail) {
        return Thread.startVirtualThread(new GrpcSubscription(this, stream, from, tail))::interrupt;
    }

    @Override
    public boolean offers(Change.Kind kind) {
        return kind == Change.Kind.DELETE || kind == Change.Kind.DELETE_FOR_GOOD;
    }

    @Override
    public ChangeAnswer change(String stream, Change change) {
        var deletion = Wire.Deletion.newBuilder().setTarget(target(stream, change.expected()));
        var method = change.kind() == Change.Kind.DELETE ? DELETE : TOMBSTONE;
        GrpcLink.End end = link.call(method, token, List.of(deletion.build()), _ -> {});
        return ChangeAnswer.bare(outcome(end), end.detail());
    }

    static Wire.ReadRequest.Origin.Builder origin(String stream) {
        return Wire.ReadRequest.Origin.newBuilder().setStream(encode(stream));
    }

    static Wire.ReadRequest.Options.Builder options(Wire.ReadRequest.Origin.Builder origin) {
        return Wire.ReadRequest.Options.newBuilder()
                .setOrigin(origin)
                .setNoFilter(NOTHING)
                .setIdForm(Wire.ReadRequest.IdForm.newBuilder().setText(NOTHING));
    }

    Seen identify(Wire.ReadReply reply) {
        Wire.OldEvent found = reply.getFound().getEvent();
        try {
            Event event = new Event(
                    UUID.fromString(found.getId().getText()),
                    found.getPropertiesOrDefault("type", ""),
                    found.getMetadata().toByteArray(),
                    found.getData().toByteArray(),
                    !found.getPropertiesOrDefault("content-type", "").equals(BYTES));
            return payloads.identify(found.getRevision(), event);
        } catch (IllegalArgumentException malformed) {
            return new Seen(found.getRevision(), Entry.GARBLED);
        }
    }

    /** The statuses of docs/guide/kurrent.md. One with a cause was made on this side, of a connection that broke. */
    static Outcome outcome(GrpcLink.End end) {
        return switch (end.trailer("exception")) {
            case "stream-deleted" -> Outcome.DELETED;
            case "wrong-expected-version" -> Outcome.CONFLICT;
            default -> end.status().getCause() != null ? Outcome.UNKNOWN : outcome(end.status());
        };
    }

    private static Outcome outcome(Status status) {
        return switch (status.getCode()) {
            case OK -> Outcome.OK;
            case ABORTED -> Outcome.REFUSED;
            case DEADLINE_EXCEEDED, UNAVAILABLE, RESOURCE_EXHAUSTED -> Outcome.UNKNOWN;
            case FAILED_PRECONDITION -> Outcome.LOST;
            case UNAUTHENTICATED, PERMISSION_DENIED -> Outcome.DENIED;
            default -> Outcome.UNEXPECTED;
        };
    }

    private AppendAnswer append(Wire.Target target, List<Wire.NewEvent> events) {
        List<Wire.AppendPart> parts = new ArrayList<>();
        parts.add(Wire.AppendPart.newBuilder().setTarget(target).build());
        events.forEach(
                event -> parts.add(Wire.AppendPart.newBuilder().setEvent(event).build()));
        List<Wire.AppendReply> replies = new ArrayList<>();
        GrpcLink.End end = link.call(APPEND, token, parts, replies::add);
        if (replies.isEmpty()) {
            return unanswered(end);
        }
        Wire.AppendReply.Conflict conflict = replies.getFirst().getConflict();
        return replies.getFirst().hasStored()
                ? stored(replies.getFirst().getStored(), events.size())
                : conflict(conflict.hasLastRevision(), conflict.getLastRevision());
    }

    private AppendAnswer batch(Wire.Target target, List<Wire.NewEvent> events) {
        // Short of the call's own deadline, so that the node's "timeout" is heard.
        var deadline = Wire.Period.newBuilder().setSeconds(Clients.DEADLINE.toSeconds() - 1);
        Wire.Batch batch = Wire.Batch.newBuilder()
                .setCorrelation(encode(UUID.randomUUID()))
                .setTarget(target.toBuilder().setDeadline(deadline))
                .addAllEvents(events)
                .setLast(true)
                .build();
        List<Wire.BatchReply> replies = new ArrayList<>();
        GrpcLink.End end = link.call(BATCH_APPEND, token, List.of(batch), replies::add);
        if (replies.isEmpty()) {
            return unanswered(end);
        }
        Wire.BatchReply reply = replies.getFirst();
        return reply.hasStored() ? stored(reply.getStored(), events.size()) : failed(reply.getFailure());
    }

    private static AppendAnswer failed(Wire.BatchReply.Failure failure) {
        String type = failure.getDetails().getType();
        Status status = Status.fromCodeValue(failure.getCode());
        String detail = status.getCode() + ": " + failure.getMessage();
        if (!type.endsWith(".WrongExpectedVersion")) {
            return AppendAnswer.failed(type.endsWith(".StreamDeleted") ? Outcome.DELETED : outcome(status), detail);
        }
        try {
            var conflict =
                    Wire.BatchReply.Conflict.parseFrom(failure.getDetails().getValue());
            return conflict(conflict.hasLastRevision(), conflict.getLastRevision());
        } catch (InvalidProtocolBufferException e) {
            return AppendAnswer.failed(Outcome.UNEXPECTED, e.toString());
        }
    }

    private static AppendAnswer unanswered(GrpcLink.End end) {
        return AppendAnswer.failed(end.status().isOk() ? Outcome.UNEXPECTED : outcome(end), end.detail());
    }

    private static AppendAnswer stored(Wire.Stored stored, int count) {
        long next = stored.getLastRevision() + 1;
        return new AppendAnswer(Outcome.OK, next - count, next, "");
    }

    private static AppendAnswer conflict(boolean exists, long lastRevision) {
        return new AppendAnswer(Outcome.CONFLICT, Entry.NOWHERE, exists ? lastRevision + 1 : 0, "");
    }

    private static Wire.Target target(String stream, long expected) {
        Wire.Target.Builder target = Wire.Target.newBuilder().setStream(encode(stream));
        if (expected == Entry.NOWHERE) {
            return target.setAny(NOTHING).build();
        }
        return (expected == 0 ? target.setNoStream(NOTHING) : target.setRevision(expected - 1)).build();
    }

    private static Wire.NewEvent encode(Event event) {
        return Wire.NewEvent.newBuilder()
                .setId(encode(event.id()))
                .putProperties("type", event.type())
                .putProperties("content-type", BYTES)
                .setMetadata(ByteString.copyFrom(event.metadata()))
                .setData(ByteString.copyFrom(event.data()))
                .build();
    }

    private static Wire.Id encode(UUID id) {
        return Wire.Id.newBuilder().setText(id.toString()).build();
    }

    private static Wire.Name encode(String stream) {
        return Wire.Name.newBuilder().setUtf8(ByteString.copyFromUtf8(stream)).build();
    }
}
