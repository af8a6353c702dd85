package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Events;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.EventBlock;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Fields without which KurrentDB's Python, Go or .NET client fails. Requests and answers are given as bytes, so that a wrong
 * field number in our schema cannot cancel out. The stream has three events.
 */
class AnswerBytesTest {
    private static final String STREAM = "0a031a0173";
    private static final String BACKWARD = "1801";
    private static final String COMPATIBILITY_1 = "52020801";
    private static final String COMMIT_POSITION_0 = "1800";
    private static final String LAST_STREAM_POSITION_2 = "3002";
    private static final long END = 3;

    @Test
    void anEventHasACommitPosition() throws IOException {
        assertThat(read(from(2), 100, "")).singleElement().asString().endsWith(COMMIT_POSITION_0);
    }

    @Test
    void aReadThatFindsNoEventStillSendsTheLastPosition() throws IOException {
        assertThat(read(from(3), 100, COMPATIBILITY_1)).containsExactly(LAST_STREAM_POSITION_2);
        assertThat(read(from(9), 100, COMPATIBILITY_1)).containsExactly(LAST_STREAM_POSITION_2);
    }

    @Test
    void everyOtherReadEndsWithItToo() throws IOException {
        assertThat(read(from(1), 100, COMPATIBILITY_1)).hasSize(3).endsWith(LAST_STREAM_POSITION_2);
        assertThat(read(from(0), 1, COMPATIBILITY_1)).hasSize(2).endsWith(LAST_STREAM_POSITION_2);
        assertThat(read(from(1), 100, BACKWARD + COMPATIBILITY_1)).hasSize(3).endsWith(LAST_STREAM_POSITION_2);
        assertThat(read("2200", 1, BACKWARD + COMPATIBILITY_1)).hasSize(2).endsWith(LAST_STREAM_POSITION_2);
    }

    @Test
    void aClientThatDidNotAskForItIsNotSentIt() throws IOException {
        assertThat(read(from(3), 100, "")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Delete", "Tombstone"})
    void aDeletionHasAPosition(String method) throws IOException {
        assertThat(answers(method, request(STREAM + "2200"))).containsExactly("0a00");
    }

    @Test
    void anAppendHasItsRevisionAndAPosition() throws IOException {
        assertThat(answers("Append", GrpcFuzzTest.bodies().getFirst())).containsExactly("0a04" + "0804" + "1a00");
    }

    private static String from(int position) {
        return "10%02x".formatted(position);
    }

    private static List<String> read(String from, int count, String options) throws IOException {
        return answers("Read", request(firstField(STREAM + from) + "28%02x".formatted(count) + options));
    }

    private static byte[] request(String options) {
        String message = firstField(options);
        return HexFormat.of().parseHex("00%08x%s".formatted(message.length() / 2, message));
    }

    private static String firstField(String content) {
        return "0a%02x%s".formatted(content.length() / 2, content);
    }

    private static List<String> answers(String method, byte[] body) throws IOException {
        try (ScriptedNode node = new ScriptedNode(AnswerBytesTest::lead);
                RawCaller caller = new RawCaller(node)) {
            caller.send(GrpcFuzzTest.call(method, body));
            return caller.awaitMessages();
        }
    }

    private static Response lead(Request request) {
        return switch (request) {
            case Request.Read read
            when read.from() >= END -> new Response.Page(read.id(), read.from(), EventBlock.EMPTY);
            case Request.Read read ->
                new Response.Page(
                        read.id(),
                        read.from() == Request.END ? END - 1 : read.from(),
                        EventBlock.of(List.of(Events.json("t", "1"))));
            case Request.Retain retain when !retain.onlyAsks() -> ScriptedNode.made(retain, END);
            case Request.Retain retain -> ScriptedNode.retained(retain, Retention.EVERYTHING, END);
            case Request.Administer _ ->
                new Response.Administered(request.id(), new RegistryReply.Metadata(null, null, false, false));
            default -> new Response.Appended(request.id(), 4, 5);
        };
    }
}
