package io.streamlift.registry.state;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.registry.command.Rejection;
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
        require(tables.globals.hasFourthVersion(), "a prefix can have a default factor only after 'cluster finalize'");
        // An empty one would most likely come from a script's unset variable.
        require(!prefix.isEmpty(), "the prefix is empty; leave it out to set the whole cluster's default factor");
        TokenCommands.requirePrefix(prefix);
        if (wanted.factor() == FactorDefault.INHERIT) {
            require(tables.factorDefaults.has(prefix), "there is no default factor with the prefix '" + prefix + "'");
            tables.factorDefaults.remove(prefix);
            return new RegistryReply.Done("new streams under '" + prefix + "' have no default factor of their own");
        }
        Rejection.requireFactor(wanted.factor(), Math.max(1, tables.nodes.countLasting()));
        requireRoom(prefix, wanted.delegate(), "remove one");
        tables.factorDefaults.set(wanted);
        return new RegistryReply.Done("new streams under '" + prefix + "' start at factor " + wanted.factor());
    }

    /** A wave over a prefix that has defaults takes their place, so it needs no more room. */
    void requireRoomFor(WaveSpec spec) {
        String prefix = spec.selection().prefix();
        if (tables.globals.hasFourthVersion()
                && spec.setsDefault()
                && !prefix.isEmpty()
                && tables.factorDefaults.ofPrefixes().stream()
                        .noneMatch(each -> each.prefix().startsWith(prefix))) {
            requireRoom(prefix, spec.delegate(), "remove one, or start the wave for existing streams only");
        }
    }

    private void requireRoom(String prefix, long delegate, String advice) {
        if (tables.factorDefaults.has(prefix)) {
            return;
        }
        List<FactorDefault> all = tables.factorDefaults.ofPrefixes();
        require(all.size() < MAX_DEFAULTS, MAX_DEFAULTS + " prefixes have a default factor already; " + advice);
        require(
                delegate == 0
                        || (all.stream()
                                                .filter(each -> each.delegate() == delegate)
                                                .count()
                                        < MAX_OF_ONE_TOKEN
                                && all.stream()
                                                .filter(each -> each.delegate() != 0)
                                                .count()
                                        < MAX_OF_ALL_TOKENS),
                "a token may give " + MAX_OF_ONE_TOKEN + " prefixes a default factor, and all tokens "
                        + MAX_OF_ALL_TOKENS + "; " + advice);
    }
}
