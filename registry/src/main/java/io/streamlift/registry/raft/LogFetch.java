package io.streamlift.registry.raft;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.wire.LogEnd;
import java.io.IOException;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** The messages between a {@link LogFetcher} and a {@link LogFetchHandler}. */
final class LogFetch {
    private LogFetch() {}

    /** Asks for the entries from {@code next} on, or for the session's next chunk of the snapshot that has replaced them. */
    record Want(UUID session, long next) {
        static Want decode(byte[] bytes) {
            WireReader in = new WireReader(bytes);
            return new Want(in.uuid(), in.varlong());
        }

        byte[] encode() {
            WireWriter out = new WireWriter();
            out.uuid(session);
            out.varint(next);
            return out.toByteArray();
        }
    }

    /** One of Ratis's own requests, not yet addressed, with the donor's term and the end of its log as it was made. */
    record Piece(long term, LogEnd end, boolean isSnapshot, ByteString request) {
        static Piece decode(byte[] bytes) {
            WireReader in = new WireReader(bytes);
            return new Piece(
                    in.varlong(), new LogEnd(in.varlong(), in.varlong()), in.bool(), ByteString.copyFrom(in.bytes()));
        }

        byte[] encode() {
            WireWriter out = new WireWriter();
            out.varint(term);
            out.varint(end.term());
            out.varint(end.length());
            out.bool(isSnapshot);
            out.bytes(request.toByteArray());
            return out.toByteArray();
        }

        AppendEntriesRequestProto entries() throws IOException {
            return AppendEntriesRequestProto.parseFrom(request);
        }

        InstallSnapshotRequestProto chunk() throws IOException {
            return InstallSnapshotRequestProto.parseFrom(request);
        }
    }
}
