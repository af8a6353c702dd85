package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/** The bytes of the registry's requests and replies. Reading throws only {@link MalformedException}. */
public final class RegistryCodec {
    private static final Union<RegistryRequest> REQUESTS = unattributed();
    private static final Union<RegistryReply> REPLIES = ReplyCodec.create();

    static {
        AuditCodec.addTo(REQUESTS, unattributed());
    }

    private RegistryCodec() {}

    public static void writeRequest(RegistryRequest request, WireWriter out) {
        REQUESTS.write(request, out);
    }

    public static RegistryRequest readRequest(WireReader in) {
        return REQUESTS.read(in);
    }

    /** Reads a request from a client, which may not speak as a node. */
    public static AdminRequest readAdminRequest(WireReader in) {
        if (readRequest(in) instanceof AdminRequest request) {
            return request;
        }
        throw new MalformedException("only a node may send that request");
    }

    public static void writeReply(RegistryReply reply, WireWriter out) {
        REPLIES.write(reply, out);
    }

    public static RegistryReply readReply(WireReader in) {
        return REPLIES.read(in);
    }

    private static Union<RegistryRequest> unattributed() {
        Union<RegistryRequest> codec = new Union<>();
        NodeRequestCodec.addTo(codec);
        RecoveryCodec.addTo(codec);
        RebuildCodec.addTo(codec);
        AdminRequestCodec.addTo(codec);
        return codec;
    }
}
