package io.streamlift.cli.stream;

import io.streamlift.cli.stream.CopyFinder.Found;
import io.streamlift.cli.stream.CopyFinder.Holder;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.node.recovery.RecoveryPlan.Copy;
import io.streamlift.protocol.cluster.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The losses that the operator has agreed to. A stream that would suffer any other stays lost. */
record RecoveryPolicy(
        boolean allowsEmpty,
        @Nullable OnDamage onDamage,
        @Nullable OnHidden onCount,
        @Nullable OnHidden onAge,
        boolean isWhole) {
    /** For a copy that is known to have the stream's end. Its limits then hide what they hid before. */
    static final RecoveryPolicy WHOLE = new RecoveryPolicy(false, null, OnHidden.SHOW, OnHidden.SHOW, true);

    RecoveryPolicy(
            boolean allowsEmpty, @Nullable OnDamage onDamage, @Nullable OnHidden onCount, @Nullable OnHidden onAge) {
        this(allowsEmpty, onDamage, onCount, onAge, false);
    }

    enum OnDamage {
        KEEP_EVENTS,
        KEEP_POSITIONS,
        KEEP_LATEST
    }

    enum OnHidden {
        SHOW,
        HIDE
    }

    sealed interface Decision {}

    /** The plan would show expired events if it were carried out before that much time has passed. */
    record Proceed(RecoveryPlan<Holder> plan, long expiryMillis) implements Decision {
        Proceed(RecoveryPlan<Holder> plan) {
            this(plan, 0);
        }
    }

    /** The reason names the option that would let the recovery go on. */
    record Refuse(String reason) implements Decision {}

    Decision decide(StreamRecord record, Found found) {
        RecoveryPlan<Holder> plan = found.plan();
        boolean mayBeEmpty = allowsEmpty || found.neverHadAnEvent();
        if (isWhole && !found.hasAllAcknowledged()) {
            return new Refuse("nothing shows that a copy has its last events; see `streamlift stream recover`");
        }
        if (found.restsOnUnfinished() && !mayBeEmpty) {
            return new Refuse("no copy survives but one that may not have caught up, with " + keptBy(plan)
                    + "; see --from-dir, or accept that with --empty-on or --allow-empty");
        }
        if (plan.mayLackAllKeptEvents(found.hasLatestCopy()) && !allowsEmpty) {
            return new Refuse(
                    "no copy survives of any event from position " + plan.knownEnd()
                            + " on, and those before it are deleted; see --from-dir, or accept an empty stream with --allow-empty");
        }
        if (plan.isDamaged() && onDamage == null) {
            return new Refuse(damageOf(plan) + "; see --on-damage");
        }
        if (plan.isEndHidden() && onDamage == OnDamage.KEEP_POSITIONS) {
            return new Refuse(damageOf(plan) + "; only --on-damage keep_events or keep_latest can go on");
        }
        boolean keepsEvents = onDamage == OnDamage.KEEP_EVENTS && plan.keepsEvents();
        RecoveryPlan<Holder> chosen = keepsEvents ? plan : plan.keepingPositions();
        if (chosen.mayShowHidden() && onCount == null) {
            return new Refuse(
                    "it keeps its last " + record.retention().maxCount() + " events, so any that were lost had"
                            + " hidden some or all of " + keptBy(chosen) + "; see --on-count");
        }
        if (chosen.best() == null && !mayBeEmpty) {
            return new Refuse("no copy survives; see --from-dir and --empty-on, or --allow-empty");
        }
        return new Proceed(chosen.mayShowHidden() && onCount == OnHidden.HIDE ? chosen.hidingAll() : chosen);
    }

    /** Where the plan's events come from, and what it gives up. */
    static List<String> describe(RecoveryPlan<Holder> plan, Found found) {
        List<String> notes = new ArrayList<>();
        Copy<Holder> best = plan.best();
        if (plan.survivor() == null && best != null) {
            Stream.concat(plan.shares().stream().map(RecoveryPlan.Share::copy), Stream.of(best))
                    .map(copy -> "from " + copy.holder().name())
                    .distinct()
                    .forEach(notes::add);
        }
        if (plan.isUnfinished()) {
            notes.add("from a copy that a move had not finished, which may lack many events");
        }
        if (best != null && !plan.isUnfinished() && !(found.hasLatestCopy() && found.hasAllAcknowledged())) {
            notes.add("the copy " + best.holder().where()
                    + (found.oldHolders().contains(best.holder())
                            ? " is older than the disks that were lost"
                            : " may have lagged")
                    + ", so any acknowledged events from position " + plan.end() + " on are given up");
        }
        if (plan.firstPosition() > 0) {
            notes.add("those before position " + plan.firstPosition() + " are gone");
        }
        if (plan.mayShowHidden()) {
            notes.add("its count may have hidden these before");
        }
        if (plan.reusesPositions()) {
            notes.add(
                    plan.end() < plan.knownEnd()
                            ? "without the " + (plan.knownEnd() - plan.end()) + " from the damage on"
                            : "its best copy is damaged, so its last events may not be those that were acknowledged");
        }
        if (plan.isEndHidden()) {
            notes.add("damage may hide later events, whose positions are used again");
        }
        return notes;
    }

    private static String damageOf(RecoveryPlan<Holder> plan) {
        List<String> facts = new ArrayList<>();
        if (plan.isEndHidden()) {
            facts.add("damage hides whether it went on beyond position " + plan.knownEnd());
        }
        if (plan.skipsDamage() || plan.reusesPositions()) {
            facts.add("it had reached " + plan.knownEnd() + ", but damage leaves " + keptBy(plan)
                    + " with keep_events, and " + keptBy(plan.keepingPositions()) + " with keep_positions");
        }
        return String.join("; ", facts);
    }

    private static String keptBy(RecoveryPlan<Holder> plan) {
        return plan.keepsEvents() ? "events " + plan.firstPosition() + " to " + (plan.end() - 1) : "no event";
    }
}
