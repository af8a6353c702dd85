package io.streamlift.registry.state;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.Tables;
import java.util.List;

/** Setting the factor of new streams under a prefix. A wave sets it too, as it ends. */
record FactorDefaultCommands(Tables tables) {
    /** The list must fit one frame. Each wave that is active may add one more. */
    static final int MAX_DEFAULTS = 10_000;

    /** So that neither one token nor all of them can leave the cluster's operator no room. */
    static final int MAX_OF_ALL_TOKENS = 8_000;

    static final int MAX_OF_ONE_TOKEN = 1_000;

    RegistryReply set(FactorDefault wanted) {
        String prefix = wanted.prefix();
        require(
                !tables.globals.replays(OldRule.ONE_DEFAULT_FACTOR),
                "a prefix can have a default factor only after 'cluster finalize'");
        // An empty one would most likely come from a script's unset variable.
        require(!prefix.isEmpty(), "the prefix is empty; leave it out to set the whole cluster's default factor");
        if (!tables.globals.hasFifthVersion()) {
            TokenCommands.requirePrefix(prefix);
        }
        if (wanted.factor() == FactorDefault.INHERIT) {
            require(tables.factorDefaults.has(prefix), "there is no default factor with the prefix '" + prefix + "'");
            tables.factorDefaults.remove(prefix);
            return new RegistryReply.Done("new streams under '" + prefix + "' have no default factor of their own");
        }
        Rejection.requireFactor(wanted.factor(), Math.max(1, tables.nodes.countLasting()));
        requireRoom(prefix, wanted.delegate(), 1, "remove one");
        tables.factorDefaults.set(wanted);
        return new RegistryReply.Done("new streams under '" + prefix + "' start at factor " + wanted.factor());
    }

    /**
     * A wave over a prefix that has defaults takes their place, so it may start when the table is full. It may not when that is overfull,
     * since a default that is set again during the wave stays beside the wave's.
     */
    void requireRoomFor(WaveSpec spec) {
        String prefix = spec.selection().prefix();
        if (!tables.globals.replays(OldRule.ONE_DEFAULT_FACTOR) && spec.setsDefault() && !prefix.isEmpty()) {
            boolean replaces = tables.factorDefaults.ofPrefixes().stream()
                    .anyMatch(each -> each.prefix().startsWith(prefix));
            if (!replaces || (tables.globals.hasFifthVersion() && spec.isDelegated())) {
                requireRoom(
                        prefix,
                        spec.delegate(),
                        replaces ? 0 : 1,
                        "remove one, or start the wave for existing streams only");
            }
        }
    }

    /** Before a drain. The operator of a prefix must not be able to forbid one, so its defaults fall to the nodes that are left. */
    void lowerDelegatedTo(int factor) {
        tables.factorDefaults.ofPrefixes().stream()
                .filter(each -> each.delegate() != 0 && each.factor() > factor)
                .forEach(each -> tables.factorDefaults.set(new FactorDefault(each.prefix(), factor, each.delegate())));
    }

    private void requireRoom(String prefix, long delegate, int added, String advice) {
        if (tables.factorDefaults.has(prefix)) {
            return;
        }
        List<FactorDefault> all = tables.factorDefaults.ofPrefixes();
        require(
                all.size() + added <= MAX_DEFAULTS,
                MAX_DEFAULTS + " prefixes have a default factor already; " + advice);
        long own = all.stream().filter(each -> each.delegate() == delegate).count();
        long ofTokens = all.stream().filter(each -> each.delegate() != 0).count();
        require(
                delegate == 0 || (own + added <= MAX_OF_ONE_TOKEN && ofTokens + added <= MAX_OF_ALL_TOKENS),
                "a token may give " + MAX_OF_ONE_TOKEN + " prefixes a default factor, and all tokens "
                        + MAX_OF_ALL_TOKENS + "; " + advice);
    }
}
