package io.streamlift.protocol.tls;

import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/** What the cluster's authority says the holder of a certificate is, as the one organizational unit of its subject. */
public enum Role {
    /** May speak to nodes as a peer or as a client with every right, and to the registry as a node. */
    NODE,
    /** May take part in the registry. */
    REGISTRY,
    /** A client with every right, who can therefore make the first token. */
    OPERATOR;

    /** The organizational unit. */
    public String unit() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Optional<Role> of(X509Certificate certificate) {
        try {
            List<Object> units = new LdapName(
                            certificate.getSubjectX500Principal().getName())
                    .getRdns().stream()
                            .filter(part -> part.getType().equals("OU"))
                            .map(part -> part.getValue())
                            .toList();
            return Arrays.stream(values())
                    .filter(role -> units.equals(List.of(role.unit())))
                    .findFirst();
        } catch (InvalidNameException e) {
            return Optional.empty();
        }
    }
}
