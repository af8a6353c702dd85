package io.streamlift.registry.server;

import static java.util.Objects.requireNonNull;

import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Notices that this member's machine has been put back together with its memory, which nothing on the machine can show (P5). Raft
 * cannot survive that: a follower forgets its votes and acknowledgements, and a leader writes other entries under the same term and index.
 *
 * <p>So Raft's messages are numbered, and each end tells the other how far it has heard it come. One that has come less far has lost part
 * of its past. Waiting does not hide that, since the count of answers grows only by hearing from the end that knows better. Any thread may use it.
 */
final class MemberRollbackDetector {
    /** A session lasts as long as the calling process, so only a member that restarts again and again makes this many. */
    private static final int MAX_SESSIONS = 1_024;

    private record Sent(long session, long number, long answered, long answeredBy) {}

    private record Received(long number, long answered) {}

    private final Consumer<String> exposed;
    private final Map<String, Sent> sentTo = new HashMap<>();
    private final Map<Long, Received> receivedIn = new HashMap<>();
    private long process = madeUp();
    private boolean putBack;

    /** {@code exposed} is told once, on any thread, what shows that the machine has been put back. */
    MemberRollbackDetector(Consumer<String> exposed) {
        this.exposed = exposed;
    }

    synchronized Call.Numbered number(String address, Call.Raft message) {
        Sent last = sentTo.computeIfAbsent(address, _ -> new Sent(madeUp(), 0, 0, 0));
        sentTo.put(address, new Sent(last.session, last.number + 1, last.answered, last.answeredBy));
        return new Call.Numbered(last.session, last.number + 1, last.answered, last.answeredBy, message);
    }

    /** The reply inside the answer to that call, or null if there is none that this member may act on. */
    synchronized Answer.@Nullable Raft open(String address, Call.Numbered call, @Nullable Answer answer) {
        if (!(answer instanceof Answer.Receipt receipt)) {
            return null;
        }
        Sent sent = requireNonNull(sentTo.get(address));
        if (receipt.number() > sent.number || receipt.answered() > sent.answered) {
            expose("the member at " + address + " has had messages from it that it does not remember");
        }
        if (putBack) {
            return null;
        }
        if (call.number() > sent.answered) {
            sentTo.put(address, new Sent(sent.session, sent.number, call.number(), receipt.process()));
        }
        return receipt.reply();
    }

    /** Has the message delivered, unless either end has been put back or a later message has overtaken it. */
    synchronized CompletableFuture<Answer> answer(
            Call.Numbered call, Function<Call.Raft, CompletableFuture<Answer>> deliver) {
        if (receivedIn.size() == MAX_SESSIONS) {
            receivedIn.clear();
            process = madeUp();
        }
        Received before = receivedIn.getOrDefault(call.session(), new Received(0, 0));
        if (call.answeredBy() == process && call.answered() > before.number) {
            expose("another member has had answers from it that it does not remember");
        }
        Received now = new Received(Math.max(before.number, call.number()), Math.max(before.answered, call.answered()));
        receivedIn.put(call.session(), now);
        long self = process;
        if (putBack || call.number() <= before.number || call.answered() < before.answered) {
            return CompletableFuture.completedFuture(new Answer.Receipt(self, now.number, now.answered, null));
        }
        return deliver.apply(call.message())
                .thenApply(answer -> new Answer.Receipt(
                        self, now.number, now.answered, answer instanceof Answer.Raft reply ? reply : null));
    }

    private void expose(String evidence) {
        if (!putBack) {
            putBack = true;
            exposed.accept(evidence);
        }
    }

    private static long madeUp() {
        return UUID.randomUUID().getLeastSignificantBits();
    }
}
