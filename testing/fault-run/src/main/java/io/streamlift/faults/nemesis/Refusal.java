package io.streamlift.faults.nemesis;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads from a node's log why the registry would not let it start, or replace its disk. */
final class Refusal {
    private static final Pattern NEEDED = Pattern.compile("that one is needed: (.*)\\. If its volume");
    private static final Pattern UNVOUCHED = Pattern.compile(
            "\\d+ streams may have events that are only on '[^']+', which has yet to vouch for (.*) after a crash");

    /** It names no peer. */
    private static final Pattern UNASKED =
            Pattern.compile("\\d+ streams were being copied to '[^']+' when their only node crashed, .*");

    private static final Pattern LAST_COPY =
            Pattern.compile("\\d+ streams are lost, and '[^']+' may have their last copy, .*"
                    + "|'[^']+' may have the last copy of \\d+ lost streams that had left it, .*");

    /** These are listed too, but the start accepts them. */
    private static final Pattern ACCEPTED = Pattern.compile("\\d+ streams would be lost with node '[^']+'"
            + "|\\d+ streams at factor 1 are on nodes that are down or have just restarted, and only their witness '[^']+' can tell .*"
            + "|'[^']+' still has copies of \\d+ streams that have left it, .*");

    private static final Pattern EXPOSED = Pattern.compile("Stopping: .*the disk of node '[^']+' is old");

    private Refusal() {}

    /** Whether the node stopped because testimony has shown, since it started, that its disk is old. */
    static boolean isExposed(String log) {
        return EXPOSED.matcher(log).find();
    }

    /** Whether the start was refused, and for no other reason than that some of these peers may need the old disk's word. */
    static boolean isOnlyFor(String log, List<String> peers) {
        return !peers.isEmpty() && isOnly(log, reason -> isFor(reason, peers));
    }

    /** Whether it was refused for no other reason than that the old disk may have the last copy of streams that were lost already. */
    static boolean isOnlyForLostStreams(String log) {
        return isOnly(log, LAST_COPY.asMatchPredicate());
    }

    private static boolean isOnly(String log, Predicate<String> expected) {
        Matcher needed = NEEDED.matcher(log);
        if (!needed.find()) {
            return false;
        }
        List<String> reasons = Arrays.stream(needed.group(1).split("; ", -1))
                .filter(reason -> !ACCEPTED.matcher(reason).matches())
                .toList();
        return !reasons.isEmpty() && reasons.stream().allMatch(expected);
    }

    private static boolean isFor(String reason, List<String> peers) {
        Matcher unvouched = UNVOUCHED.matcher(reason);
        return unvouched.matches()
                ? peers.containsAll(List.of(unvouched.group(1).split(", ", -1)))
                : UNASKED.matcher(reason).matches();
    }
}
