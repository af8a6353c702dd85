package io.streamlift.protocol.fuzz;

import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.Hello;
import java.io.PrintStream;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Prints samples of every message between a client and a node, a line for each: its kind, its bytes and its fields, separated by tabs.
 * It is run against a release's classes, to pin that release's protocol.
 */
final class GoldenMessages {
    private static final int SAMPLES_OF_EACH = 40;
    private static final Set<String> REPLIES_TO_NODES = Set.of("Booted", "Time", "Pulse", "Work", "Retired");

    private GoldenMessages() {}

    public static void main(String[] args) {
        PrintStream out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        Samples samples = new Samples(1);
        for (int i = 0; i < SAMPLES_OF_EACH; i++) {
            oneOfEach(samples).forEach(message -> out.println(String.join("\t", describe(message))));
        }
    }

    /** The message's kind, its bytes, and then {@code path=value} for each of its fields. */
    static List<String> describe(Object message) {
        List<String> columns = new ArrayList<>(kindAndBytes(message));
        addFields("", message, columns);
        return columns;
    }

    private static List<String> kindAndBytes(Object message) {
        if (message instanceof Request request) {
            return List.of("request", hex(ClientCodec.encodeRequests(List.of(request))));
        }
        if (message instanceof Response response) {
            return List.of("response", hex(ClientCodec.encodeResponses(List.of(response))));
        }
        return message instanceof Hello hello
                ? List.of("hello", hex(hello.encode()))
                : List.of("hello-reply", hex(((Hello.Reply) message).encode()));
    }

    private static List<Object> oneOfEach(Samples samples) {
        List<Object> messages = new ArrayList<>(List.of(samples.of(Hello.class), samples.of(Hello.Reply.class)));
        Samples.casesOf(Request.class).forEach(type -> messages.add(samples.of(type)));
        Samples.casesOf(Response.class).stream()
                .filter(type -> type != Response.Administered.class)
                .forEach(type -> messages.add(samples.of(type)));
        Samples.casesOf(AdminRequest.class)
                .forEach(type -> messages.add(new Request.Administer(1, (AdminRequest) samples.of(type))));
        Samples.casesOf(RegistryReply.class).stream()
                .filter(type -> !REPLIES_TO_NODES.contains(type.getSimpleName()))
                .forEach(type -> messages.add(new Response.Administered(1, (RegistryReply) samples.of(type))));
        return messages;
    }

    private static void addFields(String path, @Nullable Object value, List<String> fields) {
        if (value instanceof EventBlock block) {
            addFields(path, block.toEvents(0), fields);
        } else if (value instanceof List<?> list) {
            fields.add(path + ".size=" + list.size());
            // Only a slot table is longer.
            for (int i = 0; i < Math.min(list.size(), 8); i++) {
                addFields(path + "." + i, list.get(i), fields);
            }
        } else if (value instanceof Record record) {
            fields.add(path + "=" + record.getClass().getSimpleName());
            for (RecordComponent component : record.getClass().getRecordComponents()) {
                addFields(path + "." + component.getName(), valueOf(component, record), fields);
            }
        } else {
            fields.add(path + "=" + (value instanceof byte[] bytes ? hex(bytes) : value));
        }
    }

    private static @Nullable Object valueOf(RecordComponent component, Record record) {
        try {
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read " + component, e);
        }
    }

    private static String hex(byte[] bytes) {
        return HexFormat.of().formatHex(bytes);
    }
}
