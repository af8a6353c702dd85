package io.streamlift.protocol.registry;

import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/** The certificate that a node or a registry member has loaded, as far as the registry needs to know it. */
public record ServerCertificate(Role role, String name, long expiryMillis) {
    public static ServerCertificate read(WireReader in) {
        return new ServerCertificate(in.oneOf(Role.values()), in.string(), in.fixed64());
    }

    public void write(WireWriter out) {
        out.u8(role.ordinal());
        out.string(name);
        out.fixed64(expiryMillis);
    }
}
