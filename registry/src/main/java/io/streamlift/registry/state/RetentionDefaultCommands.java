package io.streamlift.registry.state;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.RegistryReply.RetentionDefaults;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.RetentionRollout;
import io.streamlift.registry.table.RetentionDefaultTable;
import java.util.List;

/** Setting and listing the limits of new streams. {@link RetentionRollouts} sees to those that exist. */
record RetentionDefaultCommands(RetentionDefaultTable table) {
    /** The list must fit one frame, and the table one row. */
    static final int MAX_DEFAULTS = 1_000;

    /** So that neither one token nor all of them can leave the cluster's admin no room. */
    static final int MAX_OF_ALL_TOKENS = 800;

    static final int MAX_OF_ONE_TOKEN = 100;

    RetentionDefaults set(SetRetentionDefault request, boolean mayBeAbsent) {
        RetentionDefault wanted = request.wanted();
        // An empty one would most likely come from a script's unset variable.
        require(!wanted.prefix().isEmpty(), "a default for retention needs a prefix that is not empty");
        TokenCommands.requirePrefix(wanted.prefix());
        require(wanted.maxAgeMillis() >= 0 && wanted.maxCount() >= 0, "a limit cannot be negative");
        if (request.expectedVersion() != SetRetentionDefault.ANY_VERSION
                && request.expectedVersion() != table.version()) {
            return new RetentionDefaults(table.version(), List.of(), List.of(), true);
        }
        if (request.action() == SetRetentionDefault.Action.REMOVE) {
            require(
                    mayBeAbsent
                            || table.all().stream()
                                    .anyMatch(each -> each.prefix().equals(wanted.prefix())),
                    "there is no default for retention with the prefix '" + wanted.prefix() + "'");
            requireNoRolloutAround(wanted.prefix());
            table.remove(wanted.prefix());
        } else {
            requireRoom(wanted);
            table.put(wanted);
        }
        if (request.action() == SetRetentionDefault.Action.SET_FOR_ALL) {
            table.putRollout(new RetentionRollout(wanted.prefix(), table.version(), 0, null, false));
        }
        return new RetentionDefaults(table.version(), List.of(), List.of(), false);
    }

    RetentionDefaults list(boolean withRollouts) {
        return new RetentionDefaults(table.version(), table.all(), withRollouts ? table.rollouts() : List.of(), false);
    }

    private void requireRoom(RetentionDefault wanted) {
        List<Long> others = table.all().stream()
                .filter(each -> !each.prefix().equals(wanted.prefix()))
                .map(RetentionDefault::delegate)
                .toList();
        require(
                others.size() < MAX_DEFAULTS,
                "there are " + MAX_DEFAULTS + " defaults for retention already; remove one");
        if (wanted.delegate() != 0) {
            require(
                    others.stream().filter(token -> token == wanted.delegate()).count() < MAX_OF_ONE_TOKEN
                            && others.stream().filter(token -> token != 0).count() < MAX_OF_ALL_TOKENS,
                    "a token may set " + MAX_OF_ONE_TOKEN + " defaults for retention, and all tokens "
                            + MAX_OF_ALL_TOKENS + "; remove one");
        }
    }

    /** The default shields its streams from a shorter prefix's rollout, which may have passed some of them. */
    private void requireNoRolloutAround(String prefix) {
        for (RetentionRollout rollout : table.unfinishedRollouts()) {
            require(
                    rollout.prefix().equals(prefix) || !prefix.startsWith(rollout.prefix()),
                    "the streams under '" + rollout.prefix()
                            + "' are still being given their limits; remove this default afterwards");
        }
    }
}
