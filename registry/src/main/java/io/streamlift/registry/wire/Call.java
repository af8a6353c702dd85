package io.streamlift.registry.wire;

import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.UUID;

/** What a member can be asked. A cluster of {@link Hello#ANY_CLUSTER} means that the caller does not know its own. */
public sealed interface Call {
    /** Answered {@code Reply}, or {@code Directions} if this member cannot serve it. {@code seen} is the last command that the caller knows of. */
    record Ask(UUID cluster, RegistryMark seen, RegistryRequest request) implements Call {}

    /** From a node that cannot reach the leader. A follower passes the question on, once, and the answer back. */
    record Relay(Ask ask) implements Call {}

    /** Answered {@code Directions} at once, which also shows that the process is running. */
    record Locate(UUID cluster) implements Call {}

    /** From another member. Answered {@code MemberState}. */
    record Probe() implements Call {}

    /** From a member that is not where the voters expect it, so that they probe it too. Answered {@code Directions}. */
    record Introduce(Peer peer) implements Call {}

    /**
     * From a member to the leader: ends any other membership of the same name and, if the caller is {@code listening}
     * for Raft, makes it a voter. Answered by a {@code Reply} of {@code Done} once that is committed.
     */
    record Join(UUID group, Peer peer, boolean listening) implements Call {}

    /**
     * From a member that is about to take part: only a floor that is kept with this number is its latest. With 0 it claims nothing, and
     * only asks. Answered {@code Claims}.
     */
    record Claim(UUID group, Peer peer, long claim) implements Call {}

    /** From another member, for the one with that id. Answered {@code Raft}, or {@code Directions} if it is refused. */
    final class Raft implements Call {
        /** The first four carry Ratis's own encoding. */
        public enum Kind {
            VOTE,
            APPEND,
            /** From a new leader, which can serve nobody until this has been acknowledged. */
            URGENT_APPEND,
            SNAPSHOT,
            /** Empty, and answered with an index. */
            READ,
            /** Asks any member for a piece of its log. */
            COPY,
            /** Asks any member whether it has the command of a {@link RegistryMark}. Answered with one byte, 1 if so. */
            HOLDS,
            /** Empty, and answered with the {@link RegistryMark} of the last command that the member knows to be committed. */
            COMMITTED
        }

        private final String to;
        private final Kind kind;
        private final byte[] payload;

        public Raft(String to, Kind kind, byte[] payload) {
            this.to = to;
            this.kind = kind;
            this.payload = payload;
        }

        public String to() {
            return to;
        }

        public Kind kind() {
            return kind;
        }

        public byte[] payload() {
            return payload;
        }
    }

    /**
     * One of Raft's messages, with the numbers by which either end can tell that it has been put back to an earlier state. Answered {@code Receipt}.
     *
     * @param session made up by the calling process, for all its messages to one address
     * @param number rises within the session
     * @param answered the highest number that has had a receipt, or 0
     * @param answeredBy the {@link Answer.Receipt#process} of that receipt
     */
    record Numbered(long session, long number, long answered, long answeredBy, Raft message) implements Call {}

    static Call read(WireReader in) {
        int code = in.u8();
        return switch (code) {
            case 1 -> readAsk(in);
            case 2 -> new Locate(in.uuid());
            case 3 -> new Probe();
            case 4 -> new Join(in.uuid(), Peer.read(in), in.bool());
            case 5 -> readRaft(in);
            case 6 -> new Introduce(Peer.read(in));
            case 7 -> new Relay(readAsk(in));
            case 8 -> new Claim(in.uuid(), Peer.read(in), in.fixed64());
            case 30 -> new Numbered(in.fixed64(), in.varlong(), in.varlong(), in.fixed64(), readRaft(in));
            default -> throw new MalformedException("unknown call " + code);
        };
    }

    private static Raft readRaft(WireReader in) {
        return new Raft(in.string(), in.oneOf(Raft.Kind.values()), in.bytes());
    }

    private static void writeRaft(Raft raft, WireWriter out) {
        out.string(raft.to());
        out.u8(raft.kind().ordinal());
        out.bytes(raft.payload());
    }

    private static Ask readAsk(WireReader in) {
        return new Ask(in.uuid(), RegistryMark.read(in), RegistryCodec.readRequest(in));
    }

    private static void writeAsk(Ask ask, WireWriter out) {
        out.uuid(ask.cluster());
        ask.seen().write(out);
        RegistryCodec.writeRequest(ask.request(), out);
    }

    default void write(WireWriter out) {
        switch (this) {
            case Ask ask -> {
                out.u8(1);
                writeAsk(ask, out);
            }
            case Relay(Ask ask) -> {
                out.u8(7);
                writeAsk(ask, out);
            }
            case Locate(UUID cluster) -> {
                out.u8(2);
                out.uuid(cluster);
            }
            case Probe _ -> out.u8(3);
            case Join(UUID group, Peer peer, boolean listening) -> {
                out.u8(4);
                out.uuid(group);
                peer.write(out);
                out.bool(listening);
            }
            case Introduce(Peer peer) -> {
                out.u8(6);
                peer.write(out);
            }
            case Claim(UUID group, Peer peer, long claim) -> {
                out.u8(8);
                out.uuid(group);
                peer.write(out);
                out.fixed64(claim);
            }
            case Raft raft -> {
                out.u8(5);
                writeRaft(raft, out);
            }
            case Numbered(long session, long number, long answered, long answeredBy, Raft message) -> {
                out.u8(30);
                out.fixed64(session);
                out.varint(number);
                out.varint(answered);
                out.fixed64(answeredBy);
                writeRaft(message, out);
            }
        }
    }
}
