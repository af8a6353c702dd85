package io.streamlift.registry.state;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.access.TokenLimits;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AuditNote;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.WaveSpec;
import java.time.Instant;
import java.util.stream.Collectors;

/** What the audit trail says of a change. {@code action} is a public name, and {@code detail} is for people. */
record AuditText(String action, String detail) {
    private static final int MAX_DETAIL_CHARS = 1_000;

    AuditText {
        if (detail.codePointCount(0, detail.length()) > MAX_DETAIL_CHARS) {
            detail = detail.substring(0, detail.offsetByCodePoints(0, MAX_DETAIL_CHARS)) + "...";
        }
    }

    /** Takes a request that {@link AdminRequest#isAudited}, and the answer with which it succeeded. */
    static AuditText of(AdminRequest change, RegistryReply reply, boolean hasFifthVersion) {
        return switch (change) {
            case AdminRequest.Sequenced sequenced -> ofSequenced(sequenced, reply);
            case AdminRequest.CreateToken _ -> new AuditText("token.create", grantsIn(reply));
            case AdminRequest.RestoreToken _ -> new AuditText("token.restore", grantsIn(reply));
            case AdminRequest.RevokeToken _ -> new AuditText("token.revoke", nameOf(tokenIn(reply)));
            case AdminRequest.ConfirmStopped(int node) ->
                new AuditText("node.confirm-stopped", "the node with id " + node);
            case AdminRequest.Recover recover ->
                new AuditText("stream.recover", "'" + recover.stream() + "' onto node '" + recover.node() + "'");
            case AdminRequest.ConfirmReset confirm ->
                new AuditText("stream.confirm-reset", "'" + confirm.stream() + "'");
            case AdminRequest.UnmarkRestored _ -> new AuditText("stream.confirm-reset", "every restored prefix");
            case AdminRequest.NoteRestore(String saved, String renamed) ->
                new AuditText("backup.restore", under(saved) + (renamed.equals(saved) ? "" : ", as '" + renamed + "'"));
            case AdminRequest.MarkRestored(String prefix) -> new AuditText("backup.restore", under(prefix));
            case AdminRequest.MarkSalvage(String prefix, boolean isUnderWay) ->
                new AuditText(
                        "backup.restore",
                        (isUnderWay ? "began" : "ended")
                                + (hasFifthVersion ? " a restore of " : " a salvage's restore of ")
                                + under(prefix));
            case AdminRequest.Rebuild _ -> new AuditText("registry.rebuild", "from the nodes' inventories");
            default -> throw new IllegalArgumentException("the trail does not record " + change);
        };
    }

    static AuditText of(AuditNote note) {
        String stream = "'" + note.stream() + "'" + (note.isCertain() ? "" : " (outcome unknown)");
        if (note.erased() == 0) {
            return new AuditText("stream.delete-for-good", stream);
        }
        int more = note.erased() - note.firstPositions().size();
        return new AuditText(
                "stream.erase",
                stream + " at "
                        + note.firstPositions().stream().map(String::valueOf).collect(Collectors.joining(", "))
                        + (more > 0 ? " and " + more + " more" : ""));
    }

    private static AuditText ofSequenced(AdminRequest.Sequenced change, RegistryReply reply) {
        return switch (change) {
            case AdminRequest.SetDefaultFactor(int factor) ->
                new AuditText("settings.default-factor", "factor " + factor);
            case AdminRequest.SetFactorDefault(FactorDefault wanted) ->
                new AuditText(
                        "settings.default-factor",
                        (wanted.factor() == FactorDefault.INHERIT ? "removed" : "factor " + wanted.factor()) + " for "
                                + under(wanted.prefix()));
            case AdminRequest.SetGracePeriod(long millis) -> new AuditText("settings.grace-period", millis + " ms");
            case AdminRequest.SetRetentionDefault set -> new AuditText("settings.retention", limitsIn(set));
            case AdminRequest.EnableFeed(int partitions, long keepMillis) ->
                new AuditText("feed.enable", partitions + " partitions, kept for " + keepMillis / 1000 + " s");
            case AdminRequest.DisableFeed _ -> new AuditText("feed.disable", "with all its groups");
            case AdminRequest.StartWave start ->
                new AuditText("wave.start", waveIn(reply) + ": " + goalOf(start.spec()));
            case AdminRequest.PauseWave _ -> new AuditText("wave.pause", waveIn(reply));
            case AdminRequest.ResumeWave _ -> new AuditText("wave.resume", waveIn(reply));
            case AdminRequest.CancelWave _ -> new AuditText("wave.cancel", waveIn(reply));
            case AdminRequest.SetWaveCap(long _, long cap) ->
                new AuditText("wave.cap", waveIn(reply) + ": " + (cap == 0 ? "no cap" : cap + " bytes/s"));
            case AdminRequest.Rebalance _ -> new AuditText("cluster.rebalance", waveIn(reply));
            case AdminRequest.FinalizeVersion(int version) -> new AuditText("cluster.finalize", "version " + version);
            case AdminRequest.VouchForNodes _ -> new AuditText("cluster.vouch", "for the nodes' disks");
            case AdminRequest.Drain drain -> new AuditText("node.drain", "'" + drain.node() + "', by " + waveIn(reply));
            case AdminRequest.Undrain(String node) -> new AuditText("node.undrain", "'" + node + "'");
            case AdminRequest.SetMaintenance(String node, long millis) ->
                new AuditText(
                        "node.maintenance",
                        "'" + node + "', " + (millis == 0 ? "ended" : "for " + millis / 1000 + " s"));
            case AdminRequest.Retire retire ->
                new AuditText(
                        "node.retire",
                        "'" + retire.node() + "'" + (retire.force() ? ", by force" : "")
                                + (retire.acceptDataLoss() ? ", accepting a loss of data" : ""));
            case AdminRequest.AddMember(String name) -> new AuditText("registry.add-member", "'" + name + "'");
            case AdminRequest.RemoveMember(String name) -> new AuditText("registry.remove-member", "'" + name + "'");
            case AdminRequest.LimitToken _ -> new AuditText("token.limit", limitsOf(tokenIn(reply)));
        };
    }

    private static String goalOf(WaveSpec spec) {
        return spec.selection().inWords() + " to factor " + spec.factor()
                + (spec.setsDefault() ? ", new streams too" : "")
                + (spec.onto().isEmpty() ? "" : ", onto " + String.join(" ", spec.onto()));
    }

    private static String limitsIn(AdminRequest.SetRetentionDefault set) {
        RetentionDefault wanted = set.wanted();
        String limits = "age " + rate(wanted.maxAgeMillis(), " ms") + ", count " + rate(wanted.maxCount(), "");
        return switch (set.action()) {
                    case SET -> limits + " for new ";
                    case SET_FOR_ALL -> limits + " for new and existing ";
                    case REMOVE -> "removed for ";
                }
                + under(wanted.prefix());
    }

    private static String limitsOf(TokenInfo token) {
        TokenLimits limits = token.limits();
        return nameOf(token) + ": requests " + rate(limits.requestsPerSecond(), "/s") + ", bytes "
                + rate(limits.bytesPerSecond(), "/s") + ", weight " + limits.weight();
    }

    private static String rate(long limit, String unit) {
        return limit == 0 ? "unlimited" : limit + unit;
    }

    private static String grantsIn(RegistryReply reply) {
        TokenInfo token = tokenIn(reply);
        return nameOf(token)
                + (token.revoked() ? ", revoked" : "")
                + (token.expiresMillis() == TokenInfo.NEVER
                        ? ""
                        : ", until " + Instant.ofEpochMilli(token.expiresMillis()))
                + token.grants().stream().map(Grant::toString).collect(Collectors.joining(" ", ": ", ""));
    }

    private static String nameOf(TokenInfo token) {
        return "token " + token.id() + " (" + token.name() + ")";
    }

    private static TokenInfo tokenIn(RegistryReply reply) {
        return ((RegistryReply.Tokens) reply).tokens().getFirst();
    }

    private static String waveIn(RegistryReply reply) {
        return "wave " + ((RegistryReply.Wave) reply).status().id();
    }

    private static String under(String prefix) {
        return prefix.isEmpty() ? "all streams" : "streams under '" + prefix + "'";
    }
}
