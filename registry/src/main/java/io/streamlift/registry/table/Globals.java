package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.registry.replay.OldRule;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/** The single row of settings, clocks and counters, written with every command. */
public final class Globals {
    private static final int FORMAT = 5;

    /** The {@link ClusterVersion} of the command that is being applied, or else of the last one. It never falls. */
    public int clusterVersion = ClusterVersion.CURRENT;
    /** Named by the first command. */
    public UUID cluster = new UUID(0, 0);

    /** The position of the last command applied, or 0. */
    public long position;

    /** The stamp on the last command. */
    public long wallMillis;

    /** Its leader's timer at the same moment. */
    public long timerMillis;

    /** How long the registry has been at work. It stands still during an outage, which so makes no node look dead. */
    public long nowMillis;

    /** The last time of day that the first release agreed on, or 0. Age clocks start from it. */
    public long reachedMillis;

    /** These three bound what its nodes knew and did not store. The last is by {@link #nowMillis}, and the others are times of day. */
    public long firstReleaseServedUntilMillis;

    public long firstReleaseHoldUntilMillis;
    public long firstReleaseHoldUntilWorkedMillis;

    /** These two are kept only so that a log of the first release replays as it did there. */
    public long agreedAheadMillis;

    public long heardAheadMillis;

    public long viewVersion;
    public int defaultFactor = 1;
    public long graceMillis = 60_000;

    /** Whether each of those two has been set since the fifth cluster version, if only to the value that a new cluster has. */
    public boolean hasSetDefaultFactor;

    public boolean hasSetGrace;

    public long lastWaveId;
    public long wavesEnded;

    /** The lowest id of a wave that may still have a say over a stream. */
    public long oldestContender;

    /** Whether nodes have joined an empty cluster that have yet to get their share of the slots. */
    public boolean slotsOwed;

    /** Why the registry refuses everything, or empty. */
    public String failure = "";

    /** The names under which a new member may join. */
    public final Set<String> invitedMembers = new TreeSet<>();

    private final Meta meta;

    Globals(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.GLOBALS, this::read);
    }

    /** Whether the command being applied is from an old log, in which that rule held. It is never so for a command of this build. */
    public boolean replays(OldRule rule) {
        return rule.holdsAt(clusterVersion);
    }

    /** Whether the rules that came after the fourth release apply. */
    public boolean hasFifthVersion() {
        return clusterVersion >= ClusterVersion.FIFTH;
    }

    private void read(WireReader in) {
        int format = in.u8();
        if (format != FORMAT) {
            throw new UnsupportedFormatException("the registry's state has format " + format);
        }
        cluster = in.uuid();
        position = in.varlong();
        wallMillis = in.fixed64();
        nowMillis = in.varlong();
        viewVersion = in.varlong();
        defaultFactor = in.varint();
        graceMillis = in.varlong();
        lastWaveId = in.varlong();
        wavesEnded = in.varlong();
        oldestContender = in.varlong();
        slotsOwed = in.bool();
        failure = in.string();
        invitedMembers.addAll(in.list(WireReader::string));
        agreedAheadMillis = in.fixed64();
        timerMillis = in.fixed64();
        reachedMillis = in.fixed64();
        heardAheadMillis = in.fixed64();
        // A row of the first release ends here.
        if (!in.hasMore()) {
            clusterVersion = ClusterVersion.FIRST;
            return;
        }
        clusterVersion = in.varint();
        firstReleaseServedUntilMillis = in.fixed64();
        firstReleaseHoldUntilMillis = in.fixed64();
        firstReleaseHoldUntilWorkedMillis = in.varlong();
        if (in.hasMore()) {
            hasSetDefaultFactor = in.bool();
            hasSetGrace = in.bool();
        }
    }

    void save() {
        meta.put(Meta.key(Meta.Kind.GLOBALS, 0), out -> {
            out.u8(FORMAT);
            out.uuid(cluster);
            out.varint(position);
            out.fixed64(wallMillis);
            out.varint(nowMillis);
            out.varint(viewVersion);
            out.varint(defaultFactor);
            out.varint(graceMillis);
            out.varint(lastWaveId);
            out.varint(wavesEnded);
            out.varint(oldestContender);
            out.bool(slotsOwed);
            out.string(failure);
            out.list(List.copyOf(invitedMembers), (name, to) -> to.string(name));
            out.fixed64(agreedAheadMillis);
            out.fixed64(timerMillis);
            out.fixed64(reachedMillis);
            out.fixed64(heardAheadMillis);
            out.varint(clusterVersion);
            out.fixed64(firstReleaseServedUntilMillis);
            out.fixed64(firstReleaseHoldUntilMillis);
            out.varint(firstReleaseHoldUntilWorkedMillis);
            if (hasFifthVersion()) {
                out.bool(hasSetDefaultFactor);
                out.bool(hasSetGrace);
            }
        });
    }
}
