package io.streamlift.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.streamlift.authority.Authority;
import io.streamlift.authority.Holder;
import io.streamlift.protocol.tls.Pem;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server takes only a certificate with which its peers can connect, whichever tool issued it. */
class TrialHandshakeTest {
    private final Path authority;
    private final Path home;
    private final Tls loaded;

    TrialHandshakeTest(@TempDir Path dir) {
        authority = dir;
        home = Authority.create(dir).issue(new Holder(Role.NODE, "n", List.of()), Duration.ofDays(2));
        loaded = Tls.loadAs(Role.NODE, home);
    }

    @ParameterizedTest
    @CsvSource({"EC", "RSA"})
    void aUsableCertificateIsLoaded(String key) throws Exception {
        issue(key, true);

        assertThat(reload()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"Ed25519,true", "RSASSA-PSS,true", "EC,false"})
    void anUnusableOneIsRefusedAndTheOldOneKept(String key, boolean mayServe) throws Exception {
        Instant expiry = loaded.expiry();
        issue(key, mayServe);

        assertThatIllegalArgumentException().isThrownBy(this::reload).withMessageContaining("no peer could connect");
        assertThat(loaded.expiry()).isEqualTo(expiry);
    }

    @Test
    void theAuthoritysCertificatesHoldUnderAClockThatWasReset() throws Exception {
        for (String file : List.of(Tls.AUTHORITY_FILE, Tls.CERTIFICATE_FILE)) {
            assertThat(Pem.certificates(home.resolve(file)).getFirst().getNotBefore())
                    .hasTime(0);
        }
        assertThat(loaded.expiry()).isAfter(Instant.now().plus(Duration.ofHours(47)));
    }

    private boolean reload() {
        return loaded.reloadAs(Role.NODE, renewed -> TrialHandshake.require(Role.NODE, renewed));
    }

    private void issue(String algorithm, boolean mayServe) throws Exception {
        X509Certificate issuer =
                Pem.certificates(authority.resolve(Tls.AUTHORITY_FILE)).getFirst();
        KeyPair keys = KeyPairGenerator.getInstance(algorithm).generateKeyPair();
        var usage = mayServe
                ? new ExtendedKeyUsage(
                        new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth})
                : new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth);
        var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(Pem.key(authority.resolve("ca.key"), issuer));
        byte[] certificate = new JcaX509v3CertificateBuilder(
                        issuer,
                        BigInteger.TWO,
                        issuer.getNotBefore(),
                        issuer.getNotAfter(),
                        new X500Principal("OU=node,CN=n"),
                        keys.getPublic())
                .addExtension(Extension.extendedKeyUsage, false, usage)
                .build(signer)
                .getEncoded();
        Files.writeString(home.resolve(Tls.CERTIFICATE_FILE), pem("CERTIFICATE", certificate));
        Files.writeString(
                home.resolve(Tls.KEY_FILE), pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    }

    private static String pem(String kind, byte[] bytes) {
        return "-----BEGIN %s-----%n%s%n-----END %s-----%n"
                .formatted(kind, Base64.getMimeEncoder().encodeToString(bytes), kind);
    }
}
