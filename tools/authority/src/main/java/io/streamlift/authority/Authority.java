package io.streamlift.authority;

import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.protocol.file.DurableFiles.Text;
import io.streamlift.protocol.tls.Pem;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * One cluster's certificate authority, in a directory: {@code ca.pem}, {@code ca.key}, and for each holder a directory
 * that {@link Tls#load} reads. Keys are on the curve P-256, which every stock client knows.
 */
public final class Authority {
    /** The longest that Apple's clients accept of a server. */
    public static final int USUAL_DAYS = 825;

    private static final String KEY_FILE = "ca.key";
    private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);

    /** A certificate is valid from before it was made, for machines whose clocks are behind or have been reset. */
    private static final Instant VALID_FROM = Instant.EPOCH;

    /** In every server's certificate. They are spelt as the JDK reads them back. */
    private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "0:0:0:0:0:0:0:1");

    private final Path dir;

    private Authority(Path dir) {
        this.dir = dir;
    }

    /** Makes a new authority, and never replaces one. */
    public static Authority create(Path dir) {
        if (Files.exists(dir.resolve(Tls.AUTHORITY_FILE)) || Files.exists(dir.resolve(KEY_FILE))) {
            throw new IllegalArgumentException(dir + " has an authority already; 'certs add' makes more certificates");
        }
        try {
            KeyPair keys = newKeys();
            X500Name name = new X500Name("CN=Streamlift authority " + UUID.randomUUID());
            X509v3CertificateBuilder own = draft(name, name, keys.getPublic(), OWN_LIFE)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            DurableFiles.replace(
                    keyText(Files.createDirectories(dir).resolve(KEY_FILE), keys.getPrivate()),
                    new Text(dir.resolve(Tls.AUTHORITY_FILE), sign(own, keys.getPrivate()), false));
            return new Authority(dir);
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot make an authority in " + dir + ": " + e, e);
        }
    }

    public static Authority open(Path dir) {
        if (!Files.exists(dir.resolve(KEY_FILE))) {
            throw new IllegalArgumentException("there is no " + dir.resolve(KEY_FILE) + "; see 'certs create'");
        }
        return new Authority(dir);
    }

    /** Everyone who has a certificate in this directory, by name. */
    public List<Holder> holders() {
        try (Stream<Path> entries = Files.list(dir)) {
            return entries.sorted()
                    .flatMap(entry -> holder(entry.getFileName().toString()).stream())
                    .toList();
        } catch (IOException e) {
            throw new IllegalStateException("cannot list " + dir + ": " + e, e);
        }
    }

    /** The role and the hosts that the certificate of that name was made for, if there is one. */
    public Optional<Holder> holder(String name) {
        Path file = dir.resolve(name).resolve(Tls.CERTIFICATE_FILE);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        try {
            X509Certificate certificate = Pem.certificates(file).getFirst();
            List<String> hosts = Stream.ofNullable(certificate.getSubjectAlternativeNames())
                    .flatMap(Collection::stream)
                    .map(kindAndName -> String.valueOf(kindAndName.get(1)))
                    .filter(host -> !LOOPBACK.contains(host))
                    .toList();
            return Role.of(certificate).map(role -> new Holder(role, name, hosts));
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot read " + file + "; remove it, and name its hosts: " + e, e);
        }
    }

    /** Makes a key and a certificate, in place of any of that name, and returns the directory to give the holder. */
    public Path issue(Holder holder, Duration life) {
        try {
            // During a change of authority the file holds two, and the first is the one whose key is here.
            X509Certificate issuer =
                    Pem.certificates(dir.resolve(Tls.AUTHORITY_FILE)).getFirst();
            KeyPair keys = newKeys();
            X509v3CertificateBuilder certificate = draft(
                            X500Name.getInstance(
                                    issuer.getSubjectX500Principal().getEncoded()),
                            new X500Name("OU=" + holder.role().unit() + ",CN=" + holder.name()),
                            keys.getPublic(),
                            life)
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
            limitUse(certificate, holder);

            Path home = Files.createDirectories(dir.resolve(holder.name()));
            String signed = sign(certificate, Pem.key(dir.resolve(KEY_FILE), issuer));
            DurableFiles.replace(
                    keyText(home.resolve(Tls.KEY_FILE), keys.getPrivate()),
                    new Text(home.resolve(Tls.CERTIFICATE_FILE), signed, false),
                    new Text(
                            home.resolve(Tls.AUTHORITY_FILE),
                            Files.readString(dir.resolve(Tls.AUTHORITY_FILE)),
                            false));
            return home;
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot make a certificate for " + holder.name() + ": " + e, e);
        }
    }

    /** An operator's certificate cannot serve, so it can pass for a node with no client, ours or another's. */
    private static void limitUse(X509v3CertificateBuilder certificate, Holder holder) throws IOException {
        certificate
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
        if (holder.role() == Role.OPERATOR) {
            certificate.addExtension(
                    Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth));
            return;
        }
        KeyPurposeId[] both = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        GeneralName[] hosts = Stream.concat(holder.hosts().stream(), LOOPBACK.stream())
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        certificate
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(both))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts));
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, PublicKey key, Duration life)
            throws IOException, GeneralSecurityException {
        BigInteger serial = new BigInteger(127, new SecureRandom());
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        serial,
                        Date.from(VALID_FROM),
                        Date.from(Instant.now().plus(life)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static String sign(X509v3CertificateBuilder certificate, PrivateKey key)
            throws IOException, OperatorCreationException {
        return pem(
                "CERTIFICATE",
                certificate
                        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(key))
                        .getEncoded());
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static Text keyText(Path file, PrivateKey key) {
        return new Text(file, pem("PRIVATE KEY", key.getEncoded()), true);
    }

    private static String pem(String label, byte[] bytes) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }
}
