package io.streamlift.protocol.access;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * What the cluster knows of a token, which is not enough to use it.
 *
 * @param id the version of the table of tokens that first held it, in the cluster that made it; never reused
 * @param name for people; several tokens may share one
 * @param digest see {@link Secret#digest}
 */
public record TokenInfo(long id, String name, List<Grant> grants, String digest, long createdMillis, boolean revoked) {
    public static TokenInfo read(WireReader in) {
        return new TokenInfo(in.varlong(), in.string(), in.list(Grant::read), in.string(), in.fixed64(), in.bool());
    }

    public void write(WireWriter out) {
        out.varint(id);
        out.string(name);
        out.list(grants, Grant::write);
        out.string(digest);
        out.fixed64(createdMillis);
        out.bool(revoked);
    }

    public TokenInfo asRevoked() {
        return new TokenInfo(id, name, grants, digest, createdMillis, true);
    }
}
