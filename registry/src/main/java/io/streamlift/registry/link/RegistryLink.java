package io.streamlift.registry.link;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.registry.state.Registry;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Connection;
import io.streamlift.registry.wire.RegistryTls;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to whichever registry member can serve them, and repeats them elsewhere if it fails, which is safe
 * for every request. Any thread may use it.
 */
public final class RegistryLink implements AutoCloseable {
    private static final long DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long TIMER_MILLIS = 50;

    /** Far beyond the deadline, since each new attempt needs a new flush, and a slow disk would never get an answer through. */
    private static final long SAVE_MILLIS = 30_000;

    private static final long CLOSING_SAVE_MILLIS = 250;

    /** With no leader in reach for this long, which is more than an election takes, questions go by way of the followers. */
    private static final long RELAY_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private static final long RELAY_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final int MAX_OPEN = 4096;

    private static final RegistryReply UNSAVED =
            new RegistryReply.Unavailable("this node cannot save the registry's position; check its disk");

    private static final class Question {
        final RegistryRequest request;
        final CompletableFuture<RegistryReply> reply = new CompletableFuture<>();
        final long askedNanos = System.nanoTime();
        boolean triedFollower;
        long relayedNanos = askedNanos - RELAY_GAP_NANOS;

        Question(RegistryRequest request) {
            this.request = request;
        }
    }

    private final LinkThreads threads;
    private final boolean ownsThreads;
    private final EventLoop loop;
    private final Members members;
    private final @Nullable MarkFile marks;

    /** Oldest first. */
    private final Set<Question> open = new LinkedHashSet<>();

    private final Set<Question> unsent = new LinkedHashSet<>();
    private long ledNanos = System.nanoTime();
    private int self = NodeList.NOBODY;
    private boolean timerSet;
    private boolean closed;

    /** Takes {@code host:port} of one or more members, and learns the rest. Connects when first asked. */
    public RegistryLink(List<String> addresses) {
        this(addresses, null, null, null);
    }

    /** As above, on threads that many links share. */
    public RegistryLink(List<String> addresses, LinkThreads shared) {
        this(addresses, null, null, shared);
    }

    /** For a command that borrows a node's certificate, or speaks in the clear if that is null. */
    public static RegistryLink borrowing(List<String> addresses, @Nullable Tls tls) {
        return new RegistryLink(addresses, tls, null, null);
    }

    /** A node's link: with its certificate, or in the clear if that is null, and remembering the members in the file. */
    public RegistryLink(List<String> addresses, @Nullable Tls tls, MembersFile file) {
        this(addresses, tls, file, null);
    }

    private RegistryLink(
            List<String> addresses, @Nullable Tls tls, @Nullable MembersFile file, @Nullable LinkThreads shared) {
        if (addresses.isEmpty()) {
            throw new IllegalArgumentException("give the address of at least one registry member");
        }
        addresses.forEach(Addresses::parse);
        ownsThreads = shared == null;
        threads = shared == null ? new LinkThreads(1) : shared;
        loop = threads.next();
        marks = file == null ? null : new MarkFile(file.markPath());
        members = new Members(loop, RegistryTls.calling(tls), List.copyOf(addresses), file, this::dispatch);
    }

    /**
     * Completes normally within about three seconds, with {@code Unavailable} if need be, on the link's thread. On a node's link, an
     * answer may then wait for the disk.
     */
    public CompletableFuture<RegistryReply> ask(RegistryRequest request) {
        Question question = new Question(request);
        try {
            loop.execute(() -> admit(question));
        } catch (RejectedExecutionException e) {
            unavailable(question, "the link to the registry is closed");
        }
        return question.reply;
    }

    /** From now on, a member that does not answer is also tried through these nodes, with that TLS. */
    public void relayThrough(Supplier<List<NodeInfo>> peers, @Nullable SslContext peerTls) {
        loop.execute(() -> members.relayThrough(peers, peerTls));
    }

    /** Whether the leader is reached through a node. */
    public boolean isRelayed() {
        return members.isLeaderRelayed();
    }

    public boolean isMemberAt(String address) {
        return members.addresses().contains(address);
    }

    /** See {@link MarkFile#isHanging}. */
    public boolean isDiskHanging() {
        return marks != null && marks.isHanging();
    }

    /** The address of the member that last said it leads. {@code AdminRequest.Status} gives names and liveness. */
    public Optional<String> leader() {
        return Optional.ofNullable(members.leaderAddress());
    }

    @Override
    public void close() {
        if (!loop.isShuttingDown()) {
            loop.execute(() -> {
                closed = true;
                List.copyOf(open).forEach(question -> giveUp(question, "the link to the registry is closed"));
                members.close();
            });
            if (ownsThreads) {
                threads.close();
            }
            if (marks != null) {
                marks.save()
                        .completeOnTimeout(false, CLOSING_SAVE_MILLIS, TimeUnit.MILLISECONDS)
                        .join();
            }
        }
    }

    private void admit(Question question) {
        if (closed || open.size() == MAX_OPEN) {
            unavailable(
                    question,
                    closed ? "the link to the registry is closed" : "too many requests are waiting for the registry");
            return;
        }
        if (question.request instanceof AdminRequest.VouchForMembers vouch) {
            members.askEach(vouch, question.reply);
            return;
        }
        open.add(question);
        send(question);
        members.search();
        setTimer();
    }

    private void dispatch() {
        List<Question> due = List.copyOf(unsent);
        unsent.clear();
        due.forEach(this::send);
    }

    private void send(Question question) {
        Connection direct = route(question);
        Connection connection = direct != null ? direct : relayFor(question);
        if (connection == null) {
            unsent.add(question);
            return;
        }
        RegistryMark seen = marks == null ? RegistryMark.NONE : marks.latest();
        Call.Ask ask = new Call.Ask(members.cluster(), seen, question.request);
        connection.call(direct != null ? ask : new Call.Relay(ask), answer -> {
            if (answer instanceof Answer.Reply(RegistryReply reply, int membersHash, RegistryMark mark)) {
                members.compare(connection, membersHash);
                if (reply instanceof RegistryReply.Booted booted) {
                    members.belongTo(booted.view().cluster());
                    members.heardOfNode(booted.view().nodes().size());
                    self = booted.node();

                } else if (reply instanceof RegistryReply.Pulse pulse && pulse.view() != null) {
                    members.heardOfNode(pulse.view().highestNode());
                }
                open.remove(question);
                deliver(question, reply, mark);
            } else {
                members.doesNotLead(connection);
                if (open.contains(question)) {
                    unsent.add(question);
                }
            }
        });
    }

    /**
     * A node acts on a boot or a record only once its disk can show that the registry had them. Other marks are saved in the
     * background, with each heartbeat and each command of an operator.
     */
    private void deliver(Question question, RegistryReply reply, RegistryMark mark) {
        if (marks != null) {
            if (mark.cluster().equals(members.cluster())) {
                marks.advanceTo(mark);
            }
            if (isActedOn(question.request, reply)) {
                var _ = marks.save()
                        .completeOnTimeout(false, SAVE_MILLIS, TimeUnit.MILLISECONDS)
                        .thenAcceptAsync(saved -> question.reply.complete(saved ? reply : UNSAVED), loop)
                        .exceptionally(_ -> {
                            unavailable(question, "the link to the registry is closed");
                            return null;
                        });
                return;
            }
            if (!Registry.isQuery(question.request)) {
                var _ = marks.save();
            }
        }
        question.reply.complete(reply);
    }

    /** A change whose answer was lost comes to light in a lookup or a job. One that only routes a client need not wait. */
    private boolean isActedOn(RegistryRequest request, RegistryReply reply) {
        return switch (reply) {
            case RegistryReply.Booted _ -> true;
            case RegistryReply.Work work -> !work.items().isEmpty();
            case RegistryReply.Records(var records, var _, var _, var _)
            when request instanceof NodeRequest.Lookup lookup ->
                records.stream().anyMatch(record -> lookup.fresh() ? record.exists() : record.lists(self));
            case RegistryReply.Records(var records, var _, var _, var _) ->
                request instanceof NodeRequest && !records.isEmpty();
            default -> false;
        };
    }

    /** Followers take the scans off the leader, and answer lookups that may be stale while there is no leader. */
    private @Nullable Connection route(Question question) {
        Connection leader = members.leader();
        if (leader != null) {
            ledNanos = System.nanoTime();
        }
        boolean forFollower = switch (question.request) {
            case NodeRequest.FindWork _, NodeRequest.FindOwedLimits _ -> leader != null;
            case NodeRequest.Lookup lookup -> leader == null && !lookup.fresh();
            default -> false;
        };
        Connection follower = forFollower && !question.triedFollower ? members.follower() : null;
        question.triedFollower |= follower != null;
        return follower != null ? follower : leader;
    }

    private @Nullable Connection relayFor(Question question) {
        long now = System.nanoTime();
        if (now - ledNanos < RELAY_AFTER_NANOS || now - question.relayedNanos < RELAY_GAP_NANOS) {
            return null;
        }
        question.relayedNanos = now;
        return members.nextFollower();
    }

    private void setTimer() {
        if (!timerSet && !open.isEmpty()) {
            timerSet = true;
            var _ = loop.schedule(this::onTimer, TIMER_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void onTimer() {
        timerSet = false;
        if (closed) {
            return;
        }
        long now = System.nanoTime();
        for (Question late : open.stream()
                .takeWhile(question -> now - question.askedNanos >= DEADLINE_NANOS)
                .toList()) {
            giveUp(
                    late,
                    unsent.contains(late)
                            ? "found no registry leader at " + String.join(", ", members.addresses())
                                    + "; if its members have all moved, restart the node with their addresses in --registry."
                                    + " If they wait for one that is gone, see `streamlift cluster vouch --help`."
                                    + " If all have lost their disks, start them with --create, and see `streamlift registry rebuild --help`"
                            : "the registry did not answer in time");
        }
        members.watch();
        members.search();
        dispatch();
        setTimer();
    }

    private void giveUp(Question question, String reason) {
        open.remove(question);
        unsent.remove(question);
        unavailable(question, reason);
    }

    private static void unavailable(Question question, String reason) {
        question.reply.complete(new RegistryReply.Unavailable(reason));
    }
}
