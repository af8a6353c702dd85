package io.streamlift.registry.raft;

import io.streamlift.registry.wire.Call;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/** A member of 0.3.0 helps no candidate to take office that lacks this mark. It can go once cluster version 3 is no longer served. */
final class CandidateMark {
    /** A field that Ratis's messages do not have. */
    private static final ByteString MARK =
            UnknownFieldSet.newBuilder().mergeVarintField(1000, 1).build().toByteString();

    private CandidateMark() {}

    static byte[] addTo(Call.Raft.Kind kind, byte[] payload) {
        return kind == Call.Raft.Kind.VOTE || kind == Call.Raft.Kind.URGENT_APPEND
                ? ByteString.copyFrom(payload).concat(MARK).toByteArray()
                : payload;
    }
}
