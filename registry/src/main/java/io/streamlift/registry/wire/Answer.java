package io.streamlift.registry.wire;

import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a member says to a {@link Call}. */
public sealed interface Answer
        permits Answer.Reply, Answer.Directions, Answer.Claims, Answer.Raft, Answer.Receipt, MemberState {
    /** {@code members} is the hash of the list that {@link Directions} would give, or 0, so that a change is noticed at once. {@code mark} covers all that the reply tells of. */
    record Reply(RegistryReply reply, int members, RegistryMark mark) implements Answer {
        public Reply(RegistryReply reply) {
            this(reply, 0, RegistryMark.NONE);
        }
    }

    /** Whether this member leads, and the addresses of the members it knows. */
    record Directions(boolean leads, List<String> members) implements Answer {}

    /** The caller's last {@link Call.Claim} that this member knows of, and its own. Either is 0 if there is none. */
    record Claims(long callers, long own) implements Answer {}

    /** The reply to one of Raft's messages. */
    final class Raft implements Answer {
        private final byte[] payload;

        public Raft(byte[] payload) {
            this.payload = payload;
        }

        public byte[] payload() {
            return payload;
        }
    }

    /**
     * Answers a {@link Call.Numbered}, with the highest {@code number} and {@code answered} that this process has had in its session.
     * The reply is null if the message was refused.
     */
    record Receipt(
            long process,
            long number,
            long answered,
            @Nullable Raft reply) implements Answer {}

    static Answer read(WireReader in) {
        int code = in.u8();
        return switch (code) {
            case 1 -> new Reply(RegistryCodec.readReply(in), in.fixed32(), RegistryMark.read(in));
            case 2 -> new Directions(in.bool(), in.list(WireReader::string));
            case 3 -> MemberState.readFields(in);
            case 4 -> new Raft(in.bytes());
            case 5 -> new Claims(in.fixed64(), in.fixed64());
            case 30 -> new Receipt(in.fixed64(), in.varlong(), in.varlong(), in.bool() ? new Raft(in.bytes()) : null);
            default -> throw new MalformedException("unknown answer " + code);
        };
    }

    default void write(WireWriter out) {
        switch (this) {
            case Reply(RegistryReply reply, int members, RegistryMark mark) -> {
                out.u8(1);
                RegistryCodec.writeReply(reply, out);
                out.fixed32(members);
                mark.write(out);
            }
            case Directions(boolean leads, List<String> members) -> {
                out.u8(2);
                out.bool(leads);
                out.list(members, (address, to) -> to.string(address));
            }
            case MemberState standing -> {
                out.u8(3);
                standing.writeFields(out);
            }
            case Claims(long callers, long own) -> {
                out.u8(5);
                out.fixed64(callers);
                out.fixed64(own);
            }
            case Receipt(long process, long number, long answered, Raft reply) -> {
                out.u8(30);
                out.fixed64(process);
                out.varint(number);
                out.varint(answered);
                out.bool(reply != null);
                if (reply != null) {
                    out.bytes(reply.payload());
                }
            }
            case Raft raft -> {
                out.u8(4);
                out.bytes(raft.payload());
            }
        }
    }
}
