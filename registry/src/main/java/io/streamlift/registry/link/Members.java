package io.streamlift.registry.link;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Connection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The connections to the registry's members, and which of them leads. Only a member's word about itself is believed,
 * so nobody is ever sent to a leader that has died or paused.
 */
final class Members {
    /** How often connections to followers are renewed while all is well. */
    private static final long REFRESH_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final @Nullable SslContext tls;
    private final List<String> seeds;
    private final @Nullable MembersFile file;
    private final MembersFile.Contents remembered;
    private final Runnable onLeader;
    private final MemberPaths paths;
    private final Map<String, Connection> connections = new LinkedHashMap<>();
    private final Set<Connection> asked = new HashSet<>();

    /** Spreads the nodes' reads over the followers. */
    private final int preference = ThreadLocalRandom.current().nextInt(1 << 16);

    private int turn = preference;
    private int nodes;
    private Patience patience = Patience.amongNodes(0);
    private volatile List<String> learnt;
    private long searchedNanos = System.nanoTime() - REFRESH_GAP_NANOS;
    private UUID cluster = Hello.ANY_CLUSTER;
    private volatile @Nullable String leader;
    private volatile boolean relayed;

    Members(
            EventLoop loop,
            @Nullable SslContext tls,
            List<String> seeds,
            @Nullable MembersFile file,
            Runnable onLeader) {
        this.tls = tls;
        this.loop = loop;
        this.seeds = seeds;
        this.file = file;
        this.onLeader = onLeader;
        paths = new MemberPaths(loop, tls, file == null ? null : file.relays(), this::offer);
        remembered = file == null ? MembersFile.Contents.NONE : file.contents();
        learnt = remembered.addresses();
    }

    UUID cluster() {
        return cluster;
    }

    /** From now on, members of any other cluster neither lead nor serve us. */
    void belongTo(UUID id) {
        cluster = id;
        remember();
    }

    /** Notes that a node has this id, and so how many others are asking the same members. */
    void heardOfNode(int id) {
        nodes = Math.max(nodes, id);
        patience = Patience.amongNodes(nodes);
    }

    /** Everywhere that a member may be: the configured addresses, and those that members have given. Any thread. */
    Set<String> addresses() {
        Set<String> addresses = new LinkedHashSet<>(seeds);
        addresses.addAll(learnt);
        return addresses;
    }

    void relayThrough(Supplier<List<NodeInfo>> peers, @Nullable SslContext peerTls) {
        paths.relayThrough(peers, peerTls);
    }

    /** Any thread. */
    boolean isLeaderRelayed() {
        return leader != null && relayed;
    }

    /** Any thread. */
    @Nullable
    String leaderAddress() {
        return leader;
    }

    @Nullable
    Connection leader() {
        Connection connection = connections.get(leader);
        if (connection != null && connection.isReady()) {
            return connection;
        }
        leader = null;
        return null;
    }

    @Nullable
    Connection follower() {
        return follower(preference);
    }

    /** Each follower in turn, since any of them may be as cut off from the leader as this node is. */
    @Nullable
    Connection nextFollower() {
        return follower(turn++);
    }

    private @Nullable Connection follower(int choice) {
        List<Connection> followers = connections.entrySet().stream()
                .filter(entry ->
                        !entry.getKey().equals(leader) && entry.getValue().isReady())
                .map(Map.Entry::getValue)
                .toList();
        return followers.isEmpty() ? null : followers.get(Math.floorMod(choice, followers.size()));
    }

    void doesNotLead(Connection connection) {
        if (connection.equals(connections.get(leader))) {
            leader = null;
        }
    }

    /** Fetches the leader's list of members if it is not the one we have. */
    void compare(Connection answering, int membersHash) {
        String address = leader;
        if (address != null && answering.equals(connections.get(address)) && membersHash != learnt.hashCode()) {
            locate(address);
        }
    }

    /** Asks every member whether it leads: often while none does, and otherwise rarely. */
    void search() {
        if (System.nanoTime() - searchedNanos
                < (leader() == null ? TimeUnit.MILLISECONDS.toNanos(patience.searchGapMillis()) : REFRESH_GAP_NANOS)) {
            return;
        }
        searchedNanos = System.nanoTime();
        Set<String> addresses = addresses();
        for (String address : List.copyOf(connections.keySet())) {
            if (!addresses.contains(address)) {
                requireNonNull(connections.remove(address)).close();
            }
        }
        for (String address : addresses) {
            Connection connection = connections.get(address);
            if (connection == null || connection.isClosed()) {
                connections.put(address, Connection.open(loop, tls, address, () -> locate(address)));
            } else {
                locate(address);
                if (connection.isRelayed() && leader != null) {
                    paths.tryDirect(address);
                }
            }
        }
        if (leader == null) {
            paths.tryRelayed(addresses.stream()
                    .filter(address -> !requireNonNull(connections.get(address)).isReady())
                    .toList());
        }
    }

    /** Takes the connection if the member has none that works, or only a relayed one. The calls on that are sent again. */
    private void offer(String address, Connection offered) {
        Connection present = connections.get(address);
        if (present != null && (!present.isReady() || (present.isRelayed() && !offered.isRelayed()))) {
            connections.put(address, offered);
            present.close();
            locate(address);
        } else {
            offered.close();
        }
    }

    void askEach(AdminRequest.VouchForMembers request, CompletableFuture<RegistryReply> reply) {
        MemberPoll.run(loop, tls, addresses(), new Call.Ask(cluster, RegistryMark.NONE, request), reply);
    }

    /** Closes the connections of members that have fallen silent, which hands their calls back. */
    void watch() {
        for (String address : List.copyOf(connections.keySet())) {
            Connection connection = connections.get(address);
            if (connection != null && connection.silentMillis() >= patience.deadMillis()) {
                connection.close();
            } else if (connection != null && connection.silentMillis() >= patience.doubtMillis()) {
                locate(address);
            }
        }
    }

    void close() {
        paths.close();
        if (file != null) {
            file.close();
        }
        List.copyOf(connections.values()).forEach(Connection::close);
    }

    /** An address from before the restart may have gone to another cluster's registry, which must not be taken for ours. */
    private UUID clusterAt(String address) {
        boolean onlyRemembered = remembered.addresses().contains(address) && !seeds.contains(address);
        return onlyRemembered && cluster.equals(Hello.ANY_CLUSTER) ? remembered.cluster() : cluster;
    }

    private void remember() {
        if (file != null && !cluster.equals(Hello.ANY_CLUSTER)) {
            file.save(new MembersFile.Contents(cluster, learnt));
            paths.rememberPeers(cluster);
        }
    }

    private void locate(String address) {
        Connection connection = connections.get(address);
        if (connection == null || !connection.isReady() || !asked.add(connection)) {
            return;
        }
        connection.call(new Call.Locate(clusterAt(address)), answer -> {
            asked.remove(connection);
            if (answer instanceof Answer.Directions(boolean leads, List<String> members)) {
                if (leads) {
                    learnt = members;
                    leader = address;
                    relayed = connection.isRelayed();
                    paths.leaderFound();
                    remember();
                    onLeader.run();
                } else {
                    doesNotLead(connection);
                    if (leader == null) {
                        learnt = Stream.concat(learnt.stream(), members.stream())
                                .distinct()
                                .toList();
                    }
                }
            }
        });
    }
}
