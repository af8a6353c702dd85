package io.streamlift.gateway.access;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.GoodBackup;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.Ticket;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The holder of one token, and what it may do. All of its connections share this, and lose their rights together. */
public final class Caller {
    /** The holder of an operator's or a node's certificate, or anyone at all if the node is not secured. */
    public static final Caller UNLIMITED = new Caller("the operator", List.of(Grant.EVERYTHING));

    private static final Pattern OF_GROUPS = Pattern.compile(Pattern.quote(FeedSetting.PREFIX) + "[0-9]+/groups/");
    private static final String OR_OPERATE = ", and no right to operate there";

    private final long tokenId;
    private final String name;
    private final List<Grant> grants;
    private final Quota quota;

    /** The grants' prefixes as UTF-8, so that checking an append makes no garbage. */
    private final byte[][] prefixes;

    private final Map<Object, Consumer<Denial>> watchers = new ConcurrentHashMap<>();
    private volatile boolean revoked;
    private volatile String ending = "has been revoked";
    private volatile CompletableFuture<?> ownRevocation = CompletableFuture.completedFuture(null);

    /** Whether the node's {@link TokenLease} has ended. */
    private volatile boolean suspended;

    Caller(String name, List<Grant> grants) {
        this(0, name, grants);
    }

    Caller(long tokenId, String name, List<Grant> grants) {
        this.tokenId = tokenId;
        this.name = name;
        this.grants = List.copyOf(grants);
        quota = new Quota(name, tokenId != 0, System::nanoTime);
        prefixes = grants.stream().map(grant -> utf8(grant.prefix())).toArray(byte[][]::new);
    }

    /** Whom a budget charges for this caller: its token, or where there is none, the address that it calls from. */
    public Object identity(@Nullable SocketAddress from) {
        return equals(UNLIMITED) && from instanceof InetSocketAddress remote ? remote.getAddress() : this;
    }

    /** A caller without a token is never limited. */
    public Quota quota() {
        return quota;
    }

    public boolean may(Right right, StreamName stream) {
        return may(right, stream.utf8());
    }

    /** Takes a name, or a prefix to ask about every name that begins with it. */
    public boolean may(Right right, String stream) {
        return may(right, utf8(stream));
    }

    /** The parts of a prefix that it may read, as prefixes in name order, none of which begins with another. */
    List<String> readablePartsOf(String prefix) {
        if (may(Right.READ, prefix)) {
            return List.of(prefix);
        }
        List<String> granted = grants.stream()
                .map(Grant::prefix)
                .filter(part -> part.startsWith(prefix) && may(Right.READ, part))
                .distinct()
                .toList();
        return granted.stream()
                .filter(part -> granted.stream().filter(part::startsWith).count() == 1)
                .sorted(Comparator.comparing(Caller::utf8, Arrays::compareUnsigned))
                .toList();
    }

    public boolean isClusterAdmin() {
        return may(Right.ADMIN, "");
    }

    /** Whether it may operate on every stream, and so on the nodes. The cluster's admin may. */
    public boolean isClusterOperator() {
        return may(Right.OPERATE, "");
    }

    /** Such as {@code token 7 (moderation)}. */
    public String name() {
        return name;
    }

    /** The wave as this caller's, so that the registry counts it against the caller's share. */
    public WaveSpec own(WaveSpec wave) {
        return wave.withDelegate(isClusterOperator() ? 0 : tokenId);
    }

    /** Likewise. */
    public RetentionDefault own(RetentionDefault wanted) {
        return wanted.withDelegate(isClusterOperator() ? 0 : tokenId);
    }

    /** Likewise. */
    public FactorDefault own(FactorDefault wanted) {
        return wanted.withDelegate(isClusterOperator() ? 0 : tokenId);
    }

    /** Likewise, so that the change passes no other caller's ticket. */
    public AdminRequest.Ordered own(Ticket ticket, AdminRequest.Sequenced change) {
        return new AdminRequest.Ordered(ticket, change, isClusterOperator() ? 0 : tokenId);
    }

    /** Leaves out those of prefixes on which it may not operate. */
    public List<FactorDefault> narrow(List<FactorDefault> all) {
        return all.stream().filter(each -> may(Right.OPERATE, each.prefix())).toList();
    }

    /** Any token may know of a backup of everything, which names no stream. */
    public boolean mayKnowOf(GoodBackup backup) {
        return backup.prefix().isEmpty() || may(Right.READ, backup.prefix()) || may(Right.OPERATE, backup.prefix());
    }

    /** Leaves out those of prefixes on which it may not operate. */
    public RegistryReply.RetentionDefaults narrow(RegistryReply.RetentionDefaults all) {
        return new RegistryReply.RetentionDefaults(
                all.version(),
                all.defaults().stream()
                        .filter(each -> may(Right.OPERATE, each.prefix()))
                        .toList(),
                all.rollouts().stream()
                        .filter(each -> may(Right.OPERATE, each.prefix()))
                        .toList(),
                all.conflict());
    }

    public boolean mayAdminister(WaveStatus wave) {
        return may(Right.OPERATE, wave.spec().selection().prefix());
    }

    /** Throws {@link Denial} unless it {@link #may}. So do the other methods of this name. */
    public void require(Right right, String stream) {
        if (!may(right, stream)) {
            throw lacks(right, stream);
        }
    }

    public void requireClusterAdmin() {
        require(Right.ADMIN, "");
    }

    public void requireClusterOperator() {
        require(Right.OPERATE, "");
    }

    public void require(WaveStatus wave) {
        if (!mayAdminister(wave)) {
            throw denial("has no admin right on the streams of wave " + wave.id() + OR_OPERATE);
        }
    }

    /**
     * Whatever is not listed here needs a cluster's admin. That includes a wave known only by its id: to allow more,
     * fetch the wave and {@link #require(WaveStatus)} it.
     */
    public void require(AdminRequest request) {
        switch (request.unwrapped()) {
            case AdminRequest.Status _,
                    AdminRequest.CountUnreachable _,
                    AdminRequest.CountSavedCopies _,
                    AdminRequest.ListMaintenance _,
                    AdminRequest.ListNearlyFull _,
                    AdminRequest.ListCertificates _,
                    AdminRequest.GetFeed _,
                    AdminRequest.GetVersions _
            when !revoked -> {}
            case AdminRequest.Describe(StreamName stream) -> {
                if (!may(Right.APPEND, stream) && !may(Right.OPERATE, stream)) {
                    require(Right.READ, stream.toString());
                }
            }
            case AdminRequest.GetMetadata get ->
                require(Right.READ, get.stream().toString());
            case AdminRequest.CreateStreams(var streams) ->
                streams.forEach(each -> require(Right.ADMIN, each.stream().toString()));
            // A restore may select more streams than its backup has, or than its token may write.
            case AdminRequest.NoteRestore note -> {
                if (grants.stream()
                        .map(Grant::prefix)
                        .noneMatch(part -> part.startsWith(note.newPrefix()) && may(Right.ADMIN, part))) {
                    require(Right.ADMIN, note.newPrefix());
                }
            }
            case AdminRequest.MarkRestored(String prefix) -> require(Right.ADMIN, prefix);
            case AdminRequest.MarkSalvage mark -> require(Right.ADMIN, mark.prefix());
            case AdminRequest.RecordRestore restore ->
                require(Right.ADMIN, restore.stream().toString());
            case AdminRequest.NoteUnfinished note ->
                note.streams().forEach(stream -> require(Right.ADMIN, stream.toString()));
            case AdminRequest.FindMetadata(var streams) ->
                streams.forEach(stream -> require(Right.READ, stream.toString()));
            case AdminRequest.GetBackupFacts(var streams) ->
                streams.forEach(stream -> require(Right.READ, stream.toString()));
            case AdminRequest.StartWave start ->
                require(Right.OPERATE, start.spec().selection().prefix());
            case AdminRequest.DryRun run ->
                require(Right.OPERATE, run.spec().selection().prefix());
            case AdminRequest.Explain explain ->
                explain.streams().forEach(stream -> require(Right.OPERATE, stream.toString()));
            case AdminRequest.SetFactorDefault set ->
                require(Right.OPERATE, set.wanted().prefix());
            case AdminRequest.ReportBackup report ->
                require(
                        report.backup().kind() == GoodBackup.Kind.STREAMS ? Right.READ : Right.ADMIN,
                        report.backup().prefix());
            case AdminRequest.GetActivity _,
                    AdminRequest.CountPastMoves _,
                    AdminRequest.ListStreams _,
                    AdminRequest.ListStreamsOn _,
                    AdminRequest.ListAudit _,
                    AdminRequest.ListBackups _,
                    AdminRequest.ProbePeers _,
                    AdminRequest.CheckRestart _,
                    AdminRequest.SetMaintenance _,
                    AdminRequest.Drain _,
                    AdminRequest.Undrain _,
                    AdminRequest.Rebalance _,
                    AdminRequest.GetChosenSettings _,
                    AdminRequest.SetDefaultFactor _,
                    AdminRequest.SetGracePeriod _ -> requireClusterOperator();
            default -> requireClusterAdmin();
        }
    }

    /**
     * Runs the action once, on any thread, when the token is revoked or the node's lease ends; at once if that has happened.
     * It must not block. Whatever outlasts one request must end this way.
     *
     * @return what to run when the action is no longer wanted
     */
    public Runnable onLostAccess(Consumer<Denial> action) {
        Object watch = new Object();
        watchers.put(watch, action);
        if (hasLostAccess()) {
            notifyWatchers(revoked ? revocation() : Denial.unleased());
        }
        return () -> watchers.remove(watch);
    }

    public boolean hasLostAccess() {
        return revoked || suspended;
    }

    /** If the token is this caller's own, its connections stay open, without rights, until it has been told that it revoked it. */
    void revokes(long token, CompletableFuture<?> answered) {
        if (token == tokenId) {
            ownRevocation = answered;
        }
    }

    private Denial revocation() {
        return new Denial(Denial.Kind.UNIDENTIFIED, name + " " + ending);
    }

    Denial lacks(Right right, String stream) {
        String where = stream.isEmpty() ? "the whole cluster" : "'" + stream + "'";
        if (right == Right.OPERATE) {
            return denial("has no admin right on " + where + OR_OPERATE);
        }
        if (Standby.owns(utf8(stream)) && (right != Right.READ || Standby.holdsTokens(utf8(stream)))) {
            return denial("has no admin right on the whole cluster, which " + where + " needs");
        }
        if (right != Right.READ && FeedSetting.isForNodes(utf8(stream))) {
            return denial("may not change '" + stream + "', since no token may write the feed");
        }
        if (right != Right.READ && stream.endsWith("$$")) {
            return denial("has no admin right on the stream whose metadata is kept in '" + stream + "'");
        }
        return denial("has no " + right.name().toLowerCase(Locale.ROOT) + " right on " + where);
    }

    void expire() {
        ending = "has expired";
        revoke();
    }

    void revoke() {
        revoked = true;
        quota.turns().close();
        var _ = ownRevocation.whenComplete((_, _) -> notifyWatchers(revocation()));
    }

    void setSuspended(boolean suspended) {
        this.suspended = suspended;
        if (suspended) {
            notifyWatchers(Denial.unleased());
        }
    }

    private boolean may(Right right, byte[] stream) {
        if (Standby.owns(stream) && right != Right.OPERATE && (right != Right.READ || Standby.holdsTokens(stream))) {
            return isClusterAdmin();
        }
        if (right == Right.READ || right == Right.OPERATE) {
            return holds(right, stream);
        }
        if (FeedSetting.isForNodes(stream)) {
            return equals(UNLIMITED);
        }
        int end = stream.length;
        if (end >= 2 && stream[end - 1] == '$' && stream[end - 2] == '$') {
            // It holds the metadata of the stream before the mark, which says what that stream keeps.
            return holds(Right.ADMIN, Arrays.copyOf(stream, end - 2));
        }
        return holds(right, stream) || (right == Right.APPEND && holdsInAnotherFeed(stream));
    }

    /** A group's right names a feed, but outlasts it: a restore or a promotion keeps the tokens, and the next feed has another id. */
    private boolean holdsInAnotherFeed(byte[] stream) {
        String wanted =
                stream.length == 0 || stream[0] != '$' ? null : withinFeed(new String(stream, StandardCharsets.UTF_8));
        return wanted != null
                && !revoked
                && grants.stream()
                        .filter(grant -> grant.right() == Right.APPEND)
                        .map(grant -> withinFeed(grant.prefix()))
                        .anyMatch(granted -> granted != null && wanted.startsWith(granted));
    }

    /** The rest of a name that lies among the groups of any feed, and otherwise null. */
    private static @Nullable String withinFeed(String name) {
        Matcher ofGroups = OF_GROUPS.matcher(name);
        return ofGroups.lookingAt() ? name.substring(ofGroups.end()) : null;
    }

    private boolean holds(Right right, byte[] stream) {
        for (int i = 0; i < prefixes.length; i++) {
            Right held = grants.get(i).right();
            int length = prefixes[i].length;
            if ((held == right || held == Right.ADMIN)
                    && length <= stream.length
                    && Arrays.equals(prefixes[i], 0, length, stream, 0, length)) {
                return !revoked;
            }
        }
        return false;
    }

    private Denial denial(String reason) {
        return revoked ? revocation() : new Denial(Denial.Kind.FORBIDDEN, name + " " + reason);
    }

    private void notifyWatchers(Denial reason) {
        for (Object watch : List.copyOf(watchers.keySet())) {
            Consumer<Denial> action = watchers.remove(watch);
            if (action != null) {
                action.accept(reason);
            }
        }
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
