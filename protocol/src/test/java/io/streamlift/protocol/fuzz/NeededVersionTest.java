package io.streamlift.protocol.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.NeededVersion;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A request must be refused for a server of the last release exactly if that release does not understand it. Its own codec is the judge:
 * it understands what it reads and then writes back unchanged. So a new kind, field or constant fails here until {@link NeededVersion} has it.
 */
class NeededVersionTest {
    private static final Path JARS = Path.of("../testing/releases/23fa5ce3/jars.tar.xz");
    private static final int RELEASE = ClusterVersion.FOURTH;
    private static final int SAMPLES_OF_EACH = 300;
    private static final String ADVICE =
            "whether %s is refused, which it must be exactly if the last release cannot read it";

    private static URLClassLoader released;

    private interface Echo {
        Object bytes() throws ReflectiveOperationException;
    }

    @BeforeAll
    static void loadTheRelease(@TempDir Path dir) throws IOException, InterruptedException {
        Process tar = new ProcessBuilder("tar", "xf", JARS.toString(), "-C", dir.toString()).start();
        assertThat(tar.waitFor()).isZero();
        try (Stream<Path> jars = Files.list(dir)) {
            Path jar = jars.filter(each -> each.getFileName().toString().contains("protocol"))
                    .findFirst()
                    .orElseThrow();
            released = new URLClassLoader(new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader());
        }
    }

    @AfterAll
    static void close() throws IOException {
        released.close();
    }

    @Test
    void aRequestToANodeIsRefusedExactlyIfTheLastReleaseCannotReadIt() throws ReflectiveOperationException {
        for (Request request : samplesOf(Request.class)) {
            byte[] bytes = ClientCodec.encodeRequests(List.of(request));
            Class<?> codec = old(ClientCodec.class);
            Consumer<Object> rejected = failure -> {};
            boolean understood = echoes(
                    ClientCodec.encodeRequests(List.of(withoutHints(request))),
                    () -> codec.getMethod("encodeRequests", List.class)
                            .invoke(
                                    null,
                                    codec.getMethod("decodeRequests", byte[].class, Consumer.class)
                                            .invoke(null, bytes, rejected)));

            assertThat(NeededVersion.refusal(request, RELEASE) != null)
                    .as(ADVICE, request)
                    .isEqualTo(!understood);
            assertThat(NeededVersion.refusal(request, ClusterVersion.CURRENT)).isNull();
        }
    }

    @Test
    void aRequestToTheRegistryIsRefusedExactlyIfTheLastReleaseCannotReadIt() throws ReflectiveOperationException {
        for (RegistryRequest request : samplesOf(RegistryRequest.class)) {
            boolean understood = echoes(bytesOf(withoutHints(request)), () -> echoOfRegistry(bytesOf(request)));

            assertThat(NeededVersion.refusal(request, RELEASE) != null)
                    .as(ADVICE, request)
                    .isEqualTo(!understood);
        }
    }

    /** A kind that the last release lacks answers only a request that it lacks too, and so it is with the answers to hints. */
    @Test
    void theLastReleasesClientReadsEveryAnswerOfAKindThatItKnows() throws ReflectiveOperationException {
        Class<?> codec = old(ClientCodec.class);
        List<Response> responses = new ArrayList<>(samplesOf(Response.class));
        samplesOf(RegistryReply.class).forEach(reply -> responses.add(new Response.Administered(1, reply)));
        for (Response response : responses) {
            Object content = response instanceof Response.Administered given ? given.reply() : response;
            boolean isKnown = released.findResource(content.getClass().getName().replace('.', '/') + ".class") != null;
            boolean answersAHint = (response instanceof Response.Page page && page.bounds() != null)
                    || (response instanceof Response.Subscribed opening && opening.before() != null);
            if (isKnown && !answersAHint) {
                byte[] bytes = bytesForTheLastRelease(response);
                Echo echo = () -> codec.getMethod("encodeResponses", List.class)
                        .invoke(
                                null,
                                codec.getMethod("decodeResponses", byte[].class).invoke(null, (Object) bytes));

                assertThat(echoes(bytes, echo)).as("%s is understood", response).isTrue();
            }
        }
    }

    /** A hint is a field that a server may ignore with no harm, since its sender copes with either answer. */
    private static Request withoutHints(Request request) {
        if (request instanceof Request.Subscribe tail) {
            return new Request.Subscribe(
                    tail.id(),
                    tail.stream(),
                    tail.epoch(),
                    tail.insist(),
                    tail.from(),
                    tail.creditBytes(),
                    tail.create(),
                    tail.lazy(),
                    tail.after(),
                    tail.user(),
                    tail.seenInEpoch());
        }
        return request instanceof Request.Read read
                ? new Request.Read(
                        read.id(),
                        read.stream(),
                        read.epoch(),
                        read.insist(),
                        read.from(),
                        read.limit(),
                        read.backward())
                : request;
    }

    private static RegistryRequest withoutHints(RegistryRequest request) {
        return request instanceof NodeRequest.Heartbeat beat
                ? new NodeRequest.Heartbeat(
                        beat.disk(),
                        beat.sequence(),
                        beat.shunned(),
                        beat.farewell(),
                        beat.compared(),
                        beat.health().withNearlyFull(false),
                        beat.viewVersion(),
                        beat.registryPosition(),
                        beat.usedBytes(),
                        beat.freeBytes(),
                        beat.traffic(),
                        beat.activity(),
                        beat.panelVersion(),
                        beat.testimonies())
                : request;
    }

    private static byte[] bytesForTheLastRelease(Response response) {
        WireWriter out = new WireWriter();
        out.setReaderRelease(RELEASE);
        ClientCodec.writeResponseFrame(List.of(response), 0, out);
        return Arrays.copyOfRange(out.toByteArray(), Frames.HEADER_BYTES, out.size());
    }

    private static byte[] bytesOf(RegistryRequest request) {
        WireWriter out = new WireWriter();
        RegistryCodec.writeRequest(request, out);
        return out.toByteArray();
    }

    private static Object echoOfRegistry(byte[] bytes) throws ReflectiveOperationException {
        Class<?> codec = old(RegistryCodec.class);
        Object in = old(WireReader.class).getConstructor(byte[].class).newInstance(bytes);
        Object out = old(WireWriter.class).getConstructor().newInstance();
        Object request = codec.getMethod("readRequest", in.getClass()).invoke(null, in);
        codec.getMethod("writeRequest", old(RegistryRequest.class), out.getClass())
                .invoke(null, request, out);
        return out.getClass().getMethod("toByteArray").invoke(out);
    }

    private static boolean echoes(byte[] bytes, Echo echo) throws ReflectiveOperationException {
        try {
            return Arrays.equals(bytes, (byte[]) echo.bytes());
        } catch (InvocationTargetException unreadable) {
            return false;
        }
    }

    private static Class<?> old(Class<?> type) throws ClassNotFoundException {
        return released.loadClass(type.getName());
    }

    private static <T> List<T> samplesOf(Class<T> union) {
        Samples samples = new Samples(1);
        return Samples.casesOf(union).stream()
                .flatMap(kind ->
                        Stream.generate(() -> union.cast(samples.of(kind))).limit(SAMPLES_OF_EACH))
                .toList();
    }
}
