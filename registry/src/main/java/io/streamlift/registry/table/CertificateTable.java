package io.streamlift.registry.table;

import io.streamlift.protocol.registry.ServerCertificate;
import io.streamlift.protocol.tls.Role;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The certificate that each server last reported, a row for each role and name, and all in memory. */
public final class CertificateTable {
    private record Holder(Role role, String name) {}

    private final Meta meta;
    private final Map<Holder, ServerCertificate> byHolder = new HashMap<>();

    CertificateTable(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.CERTIFICATE, in -> remember(ServerCertificate.read(in)));
    }

    /** The first to expire first. Servers that have left the cluster are included. */
    public List<ServerCertificate> all() {
        return byHolder.values().stream()
                .sorted(Comparator.comparingLong(ServerCertificate::expiryMillis)
                        .thenComparing(ServerCertificate::role)
                        .thenComparing(ServerCertificate::name))
                .toList();
    }

    public void put(ServerCertificate certificate) {
        remember(certificate);
        byte[] ofRole = Meta.key(Meta.Kind.CERTIFICATE, certificate.role().ordinal());
        meta.put(Keys.concat(ofRole, certificate.name().getBytes(StandardCharsets.UTF_8)), certificate::write);
    }

    private void remember(ServerCertificate certificate) {
        byHolder.put(new Holder(certificate.role(), certificate.name()), certificate);
    }
}
