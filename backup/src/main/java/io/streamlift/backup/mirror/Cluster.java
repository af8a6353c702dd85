package io.streamlift.backup.mirror;

import io.streamlift.backup.mirror.Link.Pace;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The calls that a mirror makes on one cluster. They fail with a {@link MirrorException}. */
final class Cluster {
    /** A stream whose node is down holds a place among those under way for this long. */
    private static final long QUESTION_MILLIS = 3_000;

    private static final long CHANGE_MILLIS = 15_000;

    private static final Response.Surveyed DELETED = new Response.Surveyed(
            0,
            StreamRecord.NONE.retaining(new Retention(0, Retention.UNLIMITED, Retention.UNLIMITED, true)),
            0,
            0,
            0,
            List.of(),
            GoneIds.NONE);

    private final String name;
    private final Link link;
    private final Pace pace;
    private final long questionMillis;
    private final long changeMillis;

    private Cluster(String name, Link link, Pace pace, long questionMillis, long changeMillis) {
        this.name = name;
        this.link = link;
        this.pace = pace;
        this.questionMillis = questionMillis;
        this.changeMillis = changeMillis;
    }

    static Cluster source(Link link) {
        return new Cluster("the source", link, Pace.NONE, QUESTION_MILLIS, CHANGE_MILLIS);
    }

    static Cluster standby(Link link) {
        return new Cluster("the standby", link, Pace.NONE, QUESTION_MILLIS, CHANGE_MILLIS);
    }

    Cluster at(Pace wanted) {
        return wanted == pace ? this : new Cluster(name, link, wanted, questionMillis, changeMillis);
    }

    /** For a command that does not try again, and so gives each call all the time that the operator allows. */
    Cluster waiting(long timeoutMillis) {
        return new Cluster(name, link, pace, timeoutMillis, timeoutMillis);
    }

    CompletableFuture<ClusterView> view() {
        return send(0, (core, to) -> core.fetchView(changeMillis, to))
                .thenApply(answer -> expect(Response.View.class, answer).view());
    }

    CompletableFuture<Integer> version() {
        return ask(new AdminRequest.GetVersions(), RegistryReply.Versions.class)
                .thenApply(reply -> reply.versions().cluster());
    }

    /** Gives that node's answer, or the failure to get one. */
    CompletableFuture<Response> askNode(int node, LongFunction<Request> question) {
        return send(0, (core, to) -> core.askNode(node, question, questionMillis, to));
    }

    <R extends RegistryReply> CompletableFuture<R> ask(AdminRequest request, Class<R> kind) {
        return send(0, (core, to) -> core.administer(request, changeMillis, to)).thenApply(answer -> {
            RegistryReply reply = expect(Response.Administered.class, answer).reply();
            if (!kind.isInstance(reply)) {
                throw MirrorException.passing(
                        name + ": " + (reply instanceof RegistryReply.Rejected(String reason) ? reason : reply));
            }
            return kind.cast(reply);
        });
    }

    CompletableFuture<StreamRecord> describe(StreamName stream) {
        return ask(new AdminRequest.Describe(stream), RegistryReply.Records.class)
                .thenApply(reply -> reply.records().getFirst());
    }

    /** One page, with the streams that are deleted for good. */
    CompletableFuture<RegistryReply.Streams> list(String prefix, @Nullable StreamName after) {
        var request = new AdminRequest.ListByPrefix(prefix, after, AdminRequest.ListByPrefix.MAX_LIMIT, true);
        return ask(request, RegistryReply.Streams.class);
    }

    /** Gives the record as it then stands. Nothing is changed unless that still had the epoch. */
    CompletableFuture<StreamRecord> recordRestore(StreamName stream, int epoch, ForcedRecovery restore) {
        return ask(new AdminRequest.RecordRestore(stream, epoch, restore), RegistryReply.Records.class)
                .thenApply(reply -> reply.records().getFirst());
    }

    /** Of a stream that is deleted for good, only the retention's word for that means anything. */
    CompletableFuture<Response.Surveyed> survey(StreamName stream, int leastEpoch) {
        return send(0, (core, to) -> core.survey(stream, leastEpoch, questionMillis, to))
                .thenApply(answer -> is(ErrorCode.DELETED, answer) ? DELETED : expect(Response.Surveyed.class, answer));
    }

    /** One page. It is empty too if the stream does not exist, or is deleted for good. */
    CompletableFuture<Response.Page> read(StreamName stream, long from, int limit, int estimatedBytes) {
        long millis = pace == Pace.NONE ? questionMillis : changeMillis;
        return page(estimatedBytes, (core, to) -> core.read(stream, from, limit, false, 1, millis, to));
    }

    /** As many pages as any event and the whole append after it can take. */
    CompletableFuture<Response.Page> readLarge(StreamName stream, long from) {
        int bytes = EventBlock.HEADER_BYTES + Limits.MAX_EVENT_BYTES + Limits.MAX_APPEND_BYTES;
        return page(bytes, (core, to) -> core.read(stream, from, Integer.MAX_VALUE, false, bytes, changeMillis, to));
    }

    /** One page of stand-ins with the ids of events that are gone. It begins beyond that position if those have been freed, and is empty if the mirror may not have them. */
    CompletableFuture<Response.Page> goneIds(StreamName stream, long from) {
        return page(
                0,
                (core, to) -> core.goneIds(
                        stream,
                        from,
                        questionMillis,
                        answer -> to.accept(
                                is(ErrorCode.DENIED, answer) ? new Response.Page(0, 0, EventBlock.EMPTY) : answer)));
    }

    /** Empty if the stream shows no event. */
    CompletableFuture<Optional<StoredEvent>> last(StreamName stream) {
        return page(0, (core, to) -> core.read(stream, Request.END, 1, true, 1, questionMillis, to))
                .thenApply(page ->
                        page.events().toEvents(page.firstPosition()).stream().findFirst());
    }

    /** Says whether the event is stored at that position. If not, the stream has another end. */
    CompletableFuture<Boolean> append(StreamName stream, long expected, Event event) {
        EventBlock events = EventBlock.of(List.of(event));
        return send(0, (core, to) -> core.append(stream, expected, events, questionMillis, to))
                .thenApply(answer -> !(answer instanceof Response.WrongPosition)
                        && expect(Response.Appended.class, answer).firstPosition() == expected);
    }

    /** Says whether the events are stored. If not, the stream has another end or another epoch, or nobody can tell. */
    CompletableFuture<Boolean> store(
            StreamName stream, int epoch, long position, EventBlock events, ImportedBirths births, long nowMillis) {
        return send(
                        events.sizeBytes(),
                        (core, to) -> core.append(stream, position, events, nowMillis, births, epoch, changeMillis, to))
                .thenApply(answer -> !isOvertaken(answer)
                        && expect(Response.Appended.class, answer).firstPosition() == position);
    }

    /**
     * Empty unless this call has made the change, to the record of that epoch. An import makes no epoch, so limits are set only if the
     * stream has that end too. A late change could otherwise take events that the source never had under those limits.
     */
    CompletableFuture<Optional<Response.Retained>> change(
            StreamName stream, int epoch, long end, RetentionChange change) {
        long expected = change.limits() == null ? Request.ANY_POSITION : end;
        return send(0, (core, to) -> core.retain(stream, expected, change.onlyIn(epoch), changeMillis, to))
                .thenApply(answer -> isOvertaken(answer)
                        ? Optional.empty()
                        : Optional.of(expect(Response.Retained.class, answer)).filter(Response.Retained::made));
    }

    private CompletableFuture<Response.Page> page(int estimatedBytes, Link.Call call) {
        return send(estimatedBytes, call)
                .thenApply(answer -> is(ErrorCode.NO_SUCH_STREAM, answer) || is(ErrorCode.DELETED, answer)
                        ? new Response.Page(0, 0, EventBlock.EMPTY)
                        : expect(Response.Page.class, answer));
    }

    private CompletableFuture<Response> send(int estimatedBytes, Link.Call call) {
        Link.Call patient = (core, to) -> {
            core.setPatient(true);
            // No wait brings back a cluster that has been replaced, or whose registry has been rebuilt.
            call.start(
                    core,
                    answer -> to.accept(
                            answer instanceof Response.Failure && core.isClusterReplaced()
                                    ? new Response.Failure(
                                            0,
                                            ErrorCode.DENIED,
                                            "another cluster has its addresses. Run the mirror again")
                                    : answer));
            core.setPatient(false);
        };
        return link.send(pace, estimatedBytes, patient);
    }

    private static boolean isOvertaken(Response answer) {
        return answer instanceof Response.WrongPosition
                || is(ErrorCode.INVALID, answer)
                || is(ErrorCode.UNKNOWN, answer)
                || is(ErrorCode.DELETED, answer);
    }

    private static boolean is(ErrorCode code, Response answer) {
        return answer instanceof Response.Failure failure && failure.code() == code;
    }

    private <T> T expect(Class<T> kind, Response answer) {
        if (answer instanceof Response.Failure failure) {
            String message = name + ": " + failure.message();
            throw failure.code() == ErrorCode.DENIED
                    ? MirrorException.fatal(message)
                    : MirrorException.passing(message);
        }
        return kind.cast(answer);
    }
}
