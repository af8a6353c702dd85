package io.streamlift.registry.wire;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What one member tells another that is deciding how it may start.
 *
 * @param process made up at each start, to tell apart two processes that claim one id and address; 0 without data
 * @param group the Raft group, which names the registry; meaningless while it is {@code FOUNDING} or {@code BLANK}
 * @param term the latest term that it has seen
 * @param voters the members by the latest configuration in its log
 * @param formerVoters the members before that, if the log ends in the middle of a change
 * @param settledVoters the members by the latest configuration that it knows to be committed
 * @param clusterVersion as of the last command that it has applied, or 0
 * @param serves the cluster versions that its build serves
 */
public record MemberState(
        Peer peer,
        long process,
        Phase phase,
        UUID group,
        long term,
        LogEnd log,
        List<Peer> voters,
        List<Peer> formerVoters,
        List<Peer> settledVoters,
        int clusterVersion,
        VersionRange serves)
        implements Answer {
    /** How far a member has come. */
    public enum Phase {
        /** It has no data, and was told to create a registry. */
        FOUNDING,
        /** It has no data, and waits for a leader. */
        BLANK,
        /** It has data that may be old, and neither votes nor stores anything. */
        WAITING,
        /** It takes part in Raft. */
        RUNNING,
        LEADING
    }

    /** Of this build, and with no word on the cluster's version. */
    public MemberState(
            Peer peer,
            long process,
            Phase phase,
            UUID group,
            long term,
            LogEnd log,
            List<Peer> voters,
            List<Peer> formerVoters,
            List<Peer> settledVoters) {
        this(peer, process, phase, group, term, log, voters, formerVoters, settledVoters, 0, ClusterVersion.SERVED);
    }

    public MemberState withClusterVersion(int version) {
        return new MemberState(
                peer, process, phase, group, term, log, voters, formerVoters, settledVoters, version, serves);
    }

    public static MemberState withoutData(Peer peer, Phase phase) {
        return new MemberState(peer, 0, phase, new UUID(0, 0), 0, LogEnd.EMPTY, List.of(), List.of(), List.of());
    }

    public boolean hasData() {
        return phase != Phase.FOUNDING && phase != Phase.BLANK;
    }

    public boolean isRunning() {
        return phase == Phase.RUNNING || phase == Phase.LEADING;
    }

    public boolean isSameProcessAs(MemberState other) {
        return peer.equals(other.peer) && process == other.process;
    }

    public Stream<Peer> allVoters() {
        return Stream.concat(voters.stream(), formerVoters.stream()).distinct();
    }

    static MemberState readFields(WireReader in) {
        return new MemberState(
                Peer.read(in),
                in.fixed64(),
                in.oneOf(Phase.values()),
                in.uuid(),
                in.varlong(),
                new LogEnd(in.varlong(), in.varlong()),
                in.list(Peer::read),
                in.list(Peer::read),
                in.list(Peer::read),
                in.varint(),
                VersionRange.read(in));
    }

    void writeFields(WireWriter out) {
        peer.write(out);
        out.fixed64(process);
        out.u8(phase.ordinal());
        out.uuid(group);
        out.varint(term);
        out.varint(log.term());
        out.varint(log.length());
        out.list(voters, Peer::write);
        out.list(formerVoters, Peer::write);
        out.list(settledVoters, Peer::write);
        out.varint(clusterVersion);
        serves.write(out);
    }
}
