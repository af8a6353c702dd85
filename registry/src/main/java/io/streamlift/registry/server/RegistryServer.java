package io.streamlift.registry.server;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.registry.raft.DamagedSnapshotException;
import io.streamlift.registry.raft.MemberFigures;
import io.streamlift.registry.raft.VoteWatermarkFile;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.RegistryTls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of the registry, on a real port and directory. */
public final class RegistryServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RegistryServer.class);
    private static final long ASK_SECONDS = 3;
    private static final int NETWORK_THREADS = 2;
    private static final long CUT_OFF_POLL_NANOS = 10_000_000;

    /** A leader commits several ticks a second, and an election takes less than this. */
    private static final Duration LONGEST_IDLE = Duration.ofSeconds(5);

    private final MemberDirectory directory;
    private final Consumer<String> onFailure;
    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(
            NETWORK_THREADS, new DefaultThreadFactory("registry-net", true), NioIoHandler.newFactory());
    /** Raft's own, since sending a thousand nodes a new view holds the others up for longer than followers wait. */
    private final EventLoopGroup raftLoop = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("registry-wires", true), NioIoHandler.newFactory());

    private final RaftConnections raftConnections;
    private final Member member;
    private final Service service;
    private final Port port;
    private final MemberRejoin admission;
    private final Thread admissionThread;
    private final AtomicBoolean ended = new AtomicBoolean();

    private RegistryServer(
            RegistrySettings settings, MemberDirectory directory, VoteWatermarkFile kept, Consumer<String> onFailure)
            throws IOException {
        this.directory = directory;
        this.onFailure = onFailure;
        SslContext calling = RegistryTls.calling(settings.tls());
        MemberRollbackDetector rollbackDetector = new MemberRollbackDetector(this::putBack);
        raftConnections = new RaftConnections(raftLoop.next(), calling, rollbackDetector);
        member = new Member(settings, directory, raftConnections, kept, this::fail);
        MemberRpc memberRpc = new MemberRpc(loops, calling, settings.members());
        admission = new MemberRejoin(settings, directory, member, memberRpc, this::fail);
        RaftConnections relays = new RaftConnections(loops.next(), calling, rollbackDetector);
        service = new Service(member, memberRpc, relays, admission, rollbackDetector);
        try {
            port = new Port(settings.listen(), settings.tls(), loops, service::answer);
        } catch (IOException e) {
            stopNetwork();
            throw e;
        }

        admissionThread =
                Thread.ofPlatform().name("registry-admission").daemon().start(admission);
    }

    /**
     * Returns once the member listens. It votes only later, when it safely can, which may need other members to be
     * started first: so a script that starts them one by one must not wait for that.
     *
     * @param onFailure told at most once, on a thread of its own, why the process must now exit with an error
     * @throws IOException with a sentence for the operator, if the directory or the port cannot be used
     */
    public static RegistryServer start(RegistrySettings settings, Consumer<String> onFailure) throws IOException {
        return start(settings, VoteWatermarkFile.none(), onFailure);
    }

    /** As above. With a floor that outlasts the process, it can vote again after a restart though another voter is dead. */
    public static RegistryServer start(RegistrySettings settings, VoteWatermarkFile kept, Consumer<String> onFailure)
            throws IOException {
        MemberDirectory directory = MemberDirectory.open(settings.dataDirectory(), settings.name());
        try {
            return new RegistryServer(settings, directory, kept, onFailure);
        } catch (IOException e) {
            directory.close();
            throw e;
        }
    }

    public boolean isLeader() {
        Member.Run run = member.admitted();
        return run != null && run.raft().isLeader();
    }

    /** Puts a request of this member's own to the leader. Completes within a few seconds, with {@code Unavailable} if need be. */
    public CompletableFuture<RegistryReply> ask(AdminRequest request) {
        RegistryReply none = new RegistryReply.Unavailable("no leader answered");
        return service.answer(new Call.Relay(new Call.Ask(Hello.ANY_CLUSTER, RegistryMark.NONE, request)))
                .thenApply(answer -> answer instanceof Answer.Reply reply ? reply.reply() : none)
                .completeOnTimeout(none, ASK_SECONDS, TimeUnit.SECONDS);
    }

    /** Never waits. */
    public MemberFigures figures() {
        Member.Run run = member.run();
        return run == null || !run.raft().isAlive() || run.raft().isInitializing()
                ? MemberFigures.none()
                : run.registry().figures();
    }

    /** The free room on the disk of its data directory. */
    public long freeBytes() {
        return directory.path().toFile().getUsableSpace();
    }

    /** Why the member does not vote yet, or stores nothing. Empty while it does both. Never waits. */
    public String obstacle() {
        String obstacle = admission.obstacle();
        Member.Run run = member.run();
        Duration idle = run == null ? Duration.ZERO : run.raft().idleTime();
        return obstacle.isEmpty() && idle.compareTo(LONGEST_IDLE) > 0
                ? "it has stored nothing for " + idle.toSeconds()
                        + " s. Check its disk, and whether the other members say the same"
                : obstacle;
    }

    /**
     * For tests: while the condition holds, the member reads and writes nothing on any connection. Its network threads
     * are held, and Raft's own threads and timers run on. What was sent meanwhile arrives afterwards, as TCP would
     * retransmit it after a partition.
     */
    public void cutOffWhile(BooleanSupplier cutOff) {
        Runnable hold = () -> {
            while (cutOff.getAsBoolean() && !ended.get()) {
                LockSupport.parkNanos(CUT_OFF_POLL_NANOS);
            }
        };
        for (EventLoopGroup group : List.of(loops, raftLoop)) {
            for (EventExecutor loop : group) {
                var _ = loop.scheduleWithFixedDelay(hold, 0, CUT_OFF_POLL_NANOS, TimeUnit.NANOSECONDS);
            }
        }
    }

    /** For tests: the answers to this member's Raft messages come so much later, as from members that are far away. */
    public void delayRaftBy(LongSupplier millis) {
        raftConnections.delayMillis = millis;
    }

    @Override
    public void close() throws IOException {
        ended.set(true);
        admission.stop();
        port.close();
        try (directory;
                member) {
            admissionThread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            stopNetwork();
        }
    }

    private void stopNetwork() {
        for (EventLoopGroup group : List.of(loops, raftLoop)) {
            var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private void fail(String what, Throwable cause) {
        if (ended.compareAndSet(false, true)) {
            String reason = what + ": " + describe(cause);
            LOG.error(reason, cause);
            if (cause instanceof DamagedSnapshotException) {
                markUnfit(cause.getMessage()
                        + ". Start this member on an empty directory, and keep this one until it has rejoined");
            }
            // The callback may close this server or exit, and either can wait for the thread that failed.
            Thread.ofPlatform().name("registry-failure").start(() -> onFailure.accept(reason));
        }
    }

    /** Ratis wraps what the system has said, such as that the disk is full, in words of its own. */
    private static String describe(Throwable failure) {
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        String message = String.valueOf(failure.getMessage());
        return root.getMessage() == null || message.contains(root.getMessage())
                ? message
                : message + " (" + root.getMessage() + ")";
    }

    /** Its log may by now have other entries than its peers under the same terms, which Raft would never notice. */
    private void putBack(String evidence) {
        String reason = "its machine has been put back to an earlier state: " + evidence
                + ". Start this member on an empty directory, and it will rejoin";
        markUnfit(reason);
        fail("this member must stop", new IOException(reason));
    }

    private void markUnfit(String reason) {
        try {
            directory.markUnfit(reason);
        } catch (IOException e) {
            LOG.error("cannot note in {} that it is damaged", directory.path(), e);
        }
    }
}
