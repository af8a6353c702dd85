package io.streamlift.cli.stream;

import io.streamlift.cli.session.Exit;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.AppendResult;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "append",
        header = "Add events to a stream, all or none.",
        description = "The first append creates the stream. Success means that the events are flushed on a majority of"
                + " its quorum.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {"0:stored", "1:not stored", "3:wrong position", "4:unknown; repeat it with the same --id"},
        footer = {"%nExample:", "  streamlift append chat/1 '{\"text\":\"hi\"}' --expect 0 --dir /tmp/c"})
public final class AppendCommand implements Callable<Integer> {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

    @Parameters(index = "0", paramLabel = "STREAM")
    String stream;

    @Parameters(
            index = "1..*",
            paramLabel = "DATA",
            description = "One event each. With none, standard input is the one event.")
    List<String> texts = new ArrayList<>();

    @Option(names = "--type", paramLabel = "TYPE", description = "The events' type.")
    String type = "";

    @Option(
            names = "--expect",
            converter = PositionConverter.class,
            paramLabel = "POSITION",
            description = "Store only if the first event gets this position; 0 expects an empty stream.")
    long expected = StreamliftClient.ANY_POSITION;

    @Option(
            names = "--id",
            split = ",",
            paramLabel = "UUID",
            description = "The events' ids. A repeat within two minutes is stored once. Default: random.")
    List<UUID> ids = new ArrayList<>();

    @Mixin
    Target target;

    @Mixin
    Output output;

    record Failure(String error, String message, @Nullable Long nextPosition) {}

    @Override
    public Integer call() throws IOException {
        List<Event> events = events();
        try (Session session = target.connect()) {
            return switch (session.client().blocking().append(stream, expected, events)) {
                case AppendResult.Appended stored -> {
                    output.print(
                            stored,
                            "Stored at position " + stored.firstPosition() + "; the next is " + stored.nextPosition()
                                    + ".");
                    yield 0;
                }
                case AppendResult.WrongPosition(long next) ->
                    fail(Exit.WRONG_POSITION, "wrong_position", "Not stored: the next position is " + next + ".", next);
                case AppendResult.Unknown(String reason) ->
                    fail(
                            Exit.UNKNOWN,
                            "unknown",
                            "It may be stored: " + reason + ". Repeat it with --id " + idsOf(events),
                            null);
                case AppendResult.Refused(String reason) -> fail(1, "refused", "Not stored: " + reason, null);
                case AppendResult.Denied(String reason) -> fail(1, "denied", "Not stored: " + reason, null);
                case AppendResult.Deleted(String reason) -> fail(1, "deleted", "Not stored: " + reason, null);
                case AppendResult.Lost(String reason) -> fail(1, "lost", "Not stored: " + reason, null);
                case AppendResult.Invalid(String reason, boolean tooLarge) ->
                    fail(1, tooLarge ? "too_large" : "malformed", "Not stored: " + reason, null);
            };
        }
    }

    private int fail(int exitCode, String error, String message, @Nullable Long nextPosition) {
        output.print(new Failure(error, message, nextPosition), message);
        return exitCode;
    }

    private List<Event> events() throws IOException {
        List<byte[]> given = texts.isEmpty()
                ? List.of(System.in.readNBytes(Limits.MAX_EVENT_BYTES + BYTE_ORDER_MARK.length + 1))
                : texts.stream()
                        .map(text -> text.getBytes(StandardCharsets.UTF_8))
                        .toList();
        List<byte[]> data = given.stream().map(AppendCommand::withoutMarkIfJson).toList();
        if (!ids.isEmpty() && ids.size() != data.size()) {
            throw new IllegalArgumentException("give one --id for each event, or none");
        }
        return IntStream.range(0, data.size())
                .mapToObj(i -> new Event(
                        ids.isEmpty() ? UUID.randomUUID() : ids.get(i),
                        type,
                        new byte[0],
                        data.get(i),
                        EventView.asJson(data.get(i)) != null))
                .toList();
    }

    /** JSON that an editor saved with a byte-order mark is stored as that JSON. Any other data keeps every byte. */
    private static byte[] withoutMarkIfJson(byte[] data) {
        int length = BYTE_ORDER_MARK.length;
        if (Arrays.mismatch(data, BYTE_ORDER_MARK) != length) {
            return data;
        }
        byte[] rest = Arrays.copyOfRange(data, length, data.length);
        return EventView.asJson(rest) == null ? data : rest;
    }

    private static String idsOf(List<Event> events) {
        return events.stream().map(event -> event.id().toString()).collect(Collectors.joining(","));
    }
}
