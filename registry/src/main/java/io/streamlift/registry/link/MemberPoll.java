package io.streamlift.registry.link;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.registry.AdminRequest.VouchForMembers;
import io.streamlift.protocol.registry.MemberProcess;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Connection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes one {@link VouchForMembers} to every member, with no need of a leader, and gathers their answers. It runs on one event loop. */
final class MemberPoll {
    private static final long PATIENCE_MILLIS = 2_500;

    /** How long the rest may take once most have answered. A machine without power does not even refuse the connection. */
    private static final long STRAGGLER_MILLIS = 250;

    private final EventLoop loop;
    private final int asked;
    private final List<MemberProcess> answers = new ArrayList<>();
    private final CompletableFuture<RegistryReply> reply;
    private int ended;

    private MemberPoll(EventLoop loop, int asked, CompletableFuture<RegistryReply> reply) {
        this.loop = loop;
        this.asked = asked;
        this.reply = reply;
    }

    /** Completes the reply with {@code Members}, which lists none if none answers. */
    static void run(
            EventLoop loop,
            @Nullable SslContext tls,
            Set<String> addresses,
            Call.Ask ask,
            CompletableFuture<RegistryReply> reply) {
        MemberPoll poll = new MemberPoll(loop, addresses.size(), reply);
        poll.finishAfter(PATIENCE_MILLIS);
        for (String address : addresses) {
            CompletableFuture<Void> ready = new CompletableFuture<>();
            Connection connection = Connection.open(loop, tls, address, () -> ready.complete(null));
            connection.whenClosed(poll::oneEnded);
            var _ = ready.thenRun(() -> connection.call(ask, answer -> {
                poll.take(answer);
                connection.close();
            }));
            var _ = reply.thenRun(connection::close);
        }
    }

    private void take(@Nullable Answer answer) {
        if (answer instanceof Answer.Reply(RegistryReply.Members(List<MemberProcess> members), var _, var _)) {
            answers.addAll(members);
            if (2 * answers.size() > asked) {
                finishAfter(STRAGGLER_MILLIS);
            }
        }
    }

    private void oneEnded() {
        if (++ended == asked) {
            finishAfter(0);
        }
    }

    private void finishAfter(long millis) {
        var _ = loop.schedule(
                () -> reply.complete(new RegistryReply.Members(answers.stream()
                        .distinct()
                        .sorted(Comparator.comparing(MemberProcess::name))
                        .toList())),
                millis,
                TimeUnit.MILLISECONDS);
    }
}
