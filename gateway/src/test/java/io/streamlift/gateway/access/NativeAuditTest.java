package io.streamlift.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Actor;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AuditNote;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test plays the node's core, and answers each request under the id that it is served with. */
@Timeout(120)
class NativeAuditTest {
    private static final StreamName STREAM = StreamName.of("s");
    private static final Actor ACTOR = new Actor("token 7 (mod)", "");

    private final BlockingQueue<AuditNote> trail = new LinkedBlockingQueue<>();
    private final BlockingQueue<Response> heldBack = new LinkedBlockingQueue<>();
    private final Authenticator gate = new Authenticator(null, request -> {
        trail.addAll(((NodeRequest.AddAuditNotes) request).notes());
        return CompletableFuture.completedFuture(new RegistryReply.Done(""));
    });
    private final NativeAudit audit = new NativeAudit(
            new Auditor(gate, null), new Caller(7, ACTOR.name(), List.of(Grant.EVERYTHING)), heldBack::addAll);

    @Test
    void anErasureThatHasHadToWaitIsNoted() throws InterruptedException {
        long id = serve(erasure(5, 2)).id();

        assertThat(audit.sending(List.of(new Response.Deferred(id, false))))
                .containsExactly(new Response.Deferred(5, false));
        assertThat(audit.sending(List.of(new Response.Appended(id, 8, 9)))).isEmpty();

        assertThat(heldBack.take()).isEqualTo(new Response.Appended(5, 8, 9));
        assertNoted(STREAM, true, 2L);
    }

    @Test
    void requestsThatShareAnIdAreToldApart() throws InterruptedException {
        long ping = serve(new Request.Ping(5)).id();
        long refused = serve(erasure(5, 1)).id();
        long made = serve(erasure(5, 2)).id();

        assertThat(audit.sending(List.of(
                        new Response.Pong(ping, 1),
                        new Response.Failure(refused, ErrorCode.INVALID, "no"),
                        new Response.Appended(made, 8, 9))))
                .containsExactly(new Response.Pong(5, 1), new Response.Failure(5, ErrorCode.INVALID, "no"));

        assertThat(heldBack.take()).isEqualTo(new Response.Appended(5, 8, 9));
        assertNoted(STREAM, true, 2L);
        assertThat(trail).isEmpty();
    }

    @Test
    void anImportIsNotedForTheEventsWhoseContentItTakes() throws InterruptedException {
        EventBlock live = EventBlock.of(List.of(new Event(new UUID(1, 2), "t", new byte[0], new byte[] {1}, false)));
        EventBlock erased = live.erase(0, _ -> true);
        Request restoring = importAt(10, erased, erasing(10));
        assertThat(serve(restoring)).isEqualTo(restoring);

        long id = serve(importAt(10, erased, live, erasing(3, 10), erasing(1, 11)))
                .id();
        assertThat(audit.sending(List.of(new Response.Appended(id, 10, 14)))).isEmpty();

        assertNoted(STREAM, true, 1L, 3L, 11L);
    }

    @Test
    void aStreamThatIsCreatedAsDeletedIsNoted() throws InterruptedException {
        Retention deleted = new Retention(0, Retention.UNLIMITED, Retention.UNLIMITED, true);
        StreamName existing = StreamName.of("existing");
        long id = serve(new Request.Administer(
                        5,
                        new AdminRequest.CreateStreams(List.of(
                                new NewStream(existing, 1, deleted),
                                new NewStream(StreamName.of("live"), 1, Retention.EVERYTHING),
                                new NewStream(STREAM, 1, deleted)))))
                .id();
        var reply = new RegistryReply.Streams(List.of(new StreamEntry(existing, StreamRecord.NONE)), null);

        assertThat(audit.sending(List.of(new Response.Administered(id, reply)))).isEmpty();

        assertThat(heldBack.take()).isEqualTo(new Response.Administered(5, reply));
        assertNoted(STREAM, true);
        assertThat(trail).isEmpty();
    }

    @Test
    void anErasureWhoseAnswerNobodySeesIsNotedAsUnknown() throws InterruptedException {
        long id = serve(erasure(5, 4, 2)).id();

        audit.close();

        assertNoted(STREAM, false, 2L, 4L);
        assertThat(audit.sending(List.of(new Response.Appended(id, 8, 9)))).isEmpty();
    }

    @Test
    void noCallerCanNameAnother() {
        var revoke = new AdminRequest.RevokeToken(1);
        assertThat(serve(new Request.Administer(1, new AdminRequest.Attributed(new Actor("another", ""), revoke))))
                .isEqualTo(new Request.Administer(1, new AdminRequest.Attributed(ACTOR, revoke)));
    }

    private Request serve(Request request) {
        List<Request> decoded = new ArrayList<>(List.of(request));
        audit.attribute(decoded);
        return audit.watch(decoded).getFirst();
    }

    private void assertNoted(StreamName stream, boolean isCertain, Long... positions) throws InterruptedException {
        AuditNote note = trail.take();
        assertThat(note)
                .isEqualTo(new AuditNote(
                        note.timeMillis(), ACTOR, stream, positions.length, List.of(positions), isCertain));
    }

    private static Request erasure(long id, long... positions) {
        return new Request.Append(id, STREAM, 0, false, Request.ANY_POSITION, erasing(positions));
    }

    private static Request importAt(long position, EventBlock... events) {
        return new Request.Append(
                5, STREAM, 0, false, position, EventBlock.concat(List.of(events)), 1, ImportedBirths.NONE, 0);
    }

    private static EventBlock erasing(long... positions) {
        return EventBlock.erasing(Erasure.of(new UUID(1, 1), positions));
    }
}
