package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The answers to a burst of listings never pile up in a member. */
class TableListingsTest {
    private final List<CompletableFuture<Answer>> begun = new ArrayList<>();
    private final EmbeddedChannel channel = new EmbeddedChannel();

    TableListingsTest() {
        channel.pipeline().addLast(new CallHandler(channel, _ -> begin(), null, new Budget(16), new Budget(1 << 20)));
        receive(Hello.registryUser(Hello.ANY_CLUSTER).encode());
        for (int i = 0; i < 800; i++) {
            ask(new AdminRequest.ListRetentionDefaults());
        }
    }

    @Test
    void theNextBeginsOnlyOnceTheLastAnswerCanLeave() {
        assertThat(begun).hasSize(1);

        setWritable(false);
        begun.getFirst().complete(new Answer.Reply(new RegistryReply.Done("")));
        channel.runPendingTasks();
        assertThat(begun).hasSize(1);

        setWritable(true);
        assertThat(begun).hasSize(2);
    }

    @Test
    void allThatHaveWaitedShareOneRunAndAreSentOnlyAsTheCallerReads() {
        begun.getFirst().complete(new Answer.Reply(new RegistryReply.Done("")));
        channel.runPendingTasks();
        channel.releaseOutbound();
        setWritable(false);
        begun.getLast().complete(new Answer.Reply(new RegistryReply.Done("")));
        channel.runPendingTasks();
        assertThat(channel.outboundMessages()).isEmpty();

        setWritable(true);

        assertThat(channel.outboundMessages()).hasSize(799);
        assertThat(begun).hasSize(2);
    }

    @Test
    void otherCallsDoNotWaitBehindThem() {
        ask(new AdminRequest.ListTokens(0));
        ask(new AdminRequest.GetWave(1));

        assertThat(begun).hasSize(3);
    }

    private CompletableFuture<Answer> begin() {
        begun.add(new CompletableFuture<>());
        return begun.getLast();
    }

    private void setWritable(boolean writable) {
        channel.unsafe().outboundBuffer().setUserDefinedWritability(1, writable);
        channel.runPendingTasks();
    }

    private void ask(AdminRequest request) {
        WireWriter out = new WireWriter();
        out.varint(1);
        new Call.Ask(Hello.ANY_CLUSTER, RegistryMark.NONE, request).write(out);
        receive(out.toByteArray());
    }

    private void receive(byte[] payload) {
        channel.writeInbound(Unpooled.wrappedBuffer(Frames.wrap(payload)));
    }
}
