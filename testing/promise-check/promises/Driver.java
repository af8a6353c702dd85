import io.streamlift.client.*;
import io.streamlift.protocol.stream.*;
import java.io.*;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Makes the calls that check-promises writes to it, one a line, with the Java client, and prints each answer. It judges only the bytes of events. */
public class Driver {
    static final BlockingQueue<String> OUT = new LinkedBlockingQueue<>();
    static final Map<String, Subscription> TAILS = new ConcurrentHashMap<>();

    /** It does nothing else, so its counters tell whether an append of a pipeline was retried. */
    static StreamliftClient pipelining;

    public static void main(String[] args) throws Exception {
        var options = ClientOptions.of(args[0].split(",")).withDeadline(Duration.ofSeconds(10));
        var clients = List.of(StreamliftClient.connect(options), StreamliftClient.connect(options));
        pipelining = StreamliftClient.connect(options);
        Thread.ofPlatform().daemon().start(Driver::print);
        var in = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = in.readLine()) != null; ) {
            String[] w = line.split(" ");
            call(clients.get(Integer.parseInt(w[0]) % 2), w[0], w);
        }
        System.exit(0);
    }

    static void call(StreamliftClient client, String id, String[] w) {
        switch (w[1]) {
            case "append" -> {
                var events = Arrays.stream(w[4].split(",")).map(key -> event(Long.parseLong(key))).toList();
                long expected = w[3].equals("None") ? StreamliftClient.ANY_POSITION : Long.parseLong(w[3]);
                answer(id, client.append(w[2], expected, events).thenApply(result -> switch (result) {
                    case AppendResult.Appended ok -> "ok " + ok.firstPosition() + " " + ok.nextPosition();
                    case AppendResult.WrongPosition wrong -> "conflict " + wrong.nextPosition();
                    default -> result.getClass().getSimpleName().toLowerCase() + " " + result;
                }));
            }
            case "forward" -> answer(id, client.read(w[2], position(w[3]), Integer.parseInt(w[4])).thenApply(page -> "ok " + show(page)));
            case "backward" -> answer(id, client.readBackward(w[2], position(w[3]), Integer.parseInt(w[4])).thenApply(page -> "ok " + show(page)));
            case "change" -> {
                Keeper keeper = w[5].equals("None") ? client.retention(w[2])
                        : client.retention(w[2]).expecting(w[5].equals("exists") ? StreamliftClient.STREAM_EXISTS : Long.parseLong(w[5]));
                answer(id, (switch (w[3]) {
                    case "truncate" -> keeper.truncateBefore(Long.parseLong(w[4]));
                    case "delete" -> keeper.delete();
                    case "for_good" -> keeper.deleteForGood();
                    default -> keeper.get();
                }).thenApply(kept -> "ok " + kept.firstPosition() + " " + kept.nextPosition()));
            }
            case "tail" -> TAILS.put(id, client.withDeadline(Duration.ofSeconds(Long.parseLong(w[4]))).subscribe(w[2], position(w[3]), new SubscriptionListener() {
                public void onOpen(long from) { OUT.add(id + " open " + from); }
                public void onEvents(EventBatch batch) { OUT.add(id + " events " + show(batch.events())); }
                public void onError(StreamliftException error) { OUT.add(id + " " + failure(error)); }
            }));
            case "pipeline" -> answer(id, CompletableFuture.supplyAsync(() -> pipeline(w[2], Integer.parseInt(w[3]))));
            case "close" -> TAILS.remove(id).close();
            default -> throw new IllegalArgumentException(w[1]);
        }
    }

    /** Appends without waiting. Gives whether any was retried, and then the position of each, or -1. */
    static String pipeline(String stream, int count) {
        var before = pipelining.counters().join();
        var calls = new ArrayList<CompletableFuture<AppendResult>>();
        for (int i = 0; i < count; i++) {
            calls.add(pipelining.append(stream, List.of(Events.json("t", "" + i))));
            java.util.concurrent.locks.LockSupport.parkNanos(i % 10 == 0 ? 1_000_000 : 0);
        }
        var positions = calls.stream().map(call -> call.join() instanceof AppendResult.Appended ok ? ok.firstPosition() : -1).toList();
        return (before.equals(pipelining.counters().join()) ? "unretried " : "retried ") + positions;
    }

    static long position(String word) { return word.equals("None") ? StreamliftClient.END : Long.parseLong(word); }

    static void answer(String id, CompletableFuture<String> call) {
        call.whenComplete((text, error) -> OUT.add(id + " " + (error == null ? text : failure(error))));
    }

    static String failure(Throwable error) {
        if (error instanceof CompletionException) error = error.getCause();
        if (error instanceof StreamliftException.WrongPosition wrong) return "conflict " + wrong.nextPosition();
        return (error instanceof StreamliftException known ? known.code().name().toLowerCase() : "other") + " " + error;
    }

    /** The same event as event() in load.py. */
    static Event event(long key) {
        long n = key / 64;
        String pad = String.valueOf((char) ('a' + key % 26)).repeat(n % 2003 == 0 ? 60000 : n % 53 == 0 ? 3000 : (int) (n % 100));
        return new Event(new UUID(key * 0x9E3779B97F4A7C15L, key), "t" + n % 7, bytes("" + key), bytes("\"" + key + pad + "\""), true);
    }

    static byte[] bytes(String text) { return text.getBytes(StandardCharsets.UTF_8); }

    static String show(List<StoredEvent> events) {
        var text = new StringJoiner(",", "[", "]");
        for (StoredEvent stored : events) {
            Event got = stored.event();
            long key = got.id().getLeastSignificantBits();
            Event sent = event(Math.max(0, key));
            boolean same = got.id().equals(sent.id()) && got.type().equals(sent.type())
                    && Arrays.equals(got.data(), sent.data()) && Arrays.equals(got.metadata(), sent.metadata());
            text.add("[" + stored.position() + "," + (same ? key : -1) + "," + stored.timeMillis() + "]");
        }
        return text.toString();
    }

    static void print() {
        var out = new PrintWriter(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16));
        try {
            while (true) {
                out.println(OUT.take().replace('\n', ' '));
                if (OUT.isEmpty()) out.flush();
            }
        } catch (InterruptedException stop) {
            out.flush();
        }
    }
}
