package io.streamlift.client;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Not a test. Prints how many appends of 200 bytes the client alone can carry, against a node that stores nothing.
 * Its arguments are the connections per node and the appends in flight; journal/client-core.md has the command.
 */
final class ClientCeiling {
    private static final int APPENDS_PER_ROUND = 3_000_000;

    private ClientCeiling() {}

    public static void main(String[] arguments) throws IOException {
        int inFlight = Integer.parseInt(arguments[1]);
        List<StreamName> streams = IntStream.range(0, 100_000)
                .mapToObj(i -> StreamName.of("channel/" + i))
                .toList();
        EventBlock event = EventBlock.of(List.of(Events.binary("posted", new byte[200])));
        try (FakeNode node = new FakeNode(() -> request -> List.of(new Response.Appended(request.id(), 0, 1)));
                StreamliftClient client = StreamliftClient.connect(
                        ClientOptions.of(node.address()).withConnectionsPerNode(Integer.parseInt(arguments[0])))) {
            for (int round = 0; round < 4; round++) {
                Semaphore window = new Semaphore(inFlight);
                LongAdder appended = new LongAdder();
                long startNanos = System.nanoTime();
                long startCpuNanos = loopCpuNanos();
                for (int i = 0; i < APPENDS_PER_ROUND; i++) {
                    window.acquireUninterruptibly();
                    CompletableFuture<?> unused = client.append(streams.get(i % streams.size()), -1, event)
                            .thenAccept(result -> {
                                appended.add(result instanceof AppendResult.Appended ? 1 : 0);
                                window.release();
                            });
                }
                window.acquireUninterruptibly(inFlight);
                System.out.printf(
                        "%,.0f appends/s, %d ns of I/O thread each%n",
                        appended.sum() * 1e9 / (System.nanoTime() - startNanos),
                        (loopCpuNanos() - startCpuNanos) / APPENDS_PER_ROUND);
            }
        }
    }

    private static long loopCpuNanos() {
        return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
                .filter(thread -> thread.getThreadName().startsWith("streamlift-client"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getThreadId()))
                .sum();
    }
}
