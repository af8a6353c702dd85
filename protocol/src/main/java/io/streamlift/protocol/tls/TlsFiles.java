package io.streamlift.protocol.tls;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * What a party's files held when they were read.
 *
 * @param chain empty, as the key is null, for a client that has only the authorities
 */
record TlsFiles(
        List<X509Certificate> authorities,
        List<X509Certificate> chain,
        @Nullable PrivateKey key,
        X509TrustManager trust) {
    /** See {@link Tls#load}. */
    static TlsFiles read(Path path) {
        try {
            boolean holder = Files.isDirectory(path);
            List<X509Certificate> authorities = Pem.certificates(holder ? path.resolve(Tls.AUTHORITY_FILE) : path);
            List<X509Certificate> chain = holder ? Pem.certificates(path.resolve(Tls.CERTIFICATE_FILE)) : List.of();
            PrivateKey key = holder ? Pem.key(path.resolve(Tls.KEY_FILE), chain.get(0)) : null;
            return new TlsFiles(authorities, chain, key, trustIn(authorities));
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException("there is no file " + e.getFile(), e);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read the certificates in " + path + ": " + e, e);
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot use the certificates in " + path + ": " + e.getMessage(), e);
        }
    }

    /** See {@link Tls#loadAs}. */
    static TlsFiles readAs(Role role, Path directory) {
        TlsFiles files = read(directory);
        if (files.chain.isEmpty()) {
            throw new IllegalArgumentException(directory + " is not a directory with a certificate and its key");
        }
        Instant now = Instant.now();
        for (X509Certificate link : files.chain) {
            Instant start = link.getNotBefore().toInstant();
            if (now.isBefore(start) || now.isAfter(files.expiry())) {
                throw new IllegalArgumentException("the certificate in " + directory
                        + (now.isBefore(start) ? " is valid only from " + start : " expired at " + files.expiry())
                        + ", and this machine's clock says " + now);
            }
        }
        try {
            new RoleTrust(files::trust, List.of(role)).checkClientTrusted(files.chainArray(), "UNKNOWN");
            return files;
        } catch (CertificateException e) {
            throw new IllegalArgumentException(
                    directory + " holds no valid " + role.unit() + " certificate: " + e.getMessage(), e);
        }
    }

    /** When the first certificate of the chain runs out, which may be an intermediate one. */
    Instant expiry() {
        return chain.stream()
                .map(link -> link.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    boolean hasCertificatesOf(TlsFiles other) {
        return authorities.equals(other.authorities) && chain.equals(other.chain);
    }

    X509Certificate[] chainArray() {
        return chain.toArray(new X509Certificate[0]);
    }

    private static X509TrustManager trustIn(List<X509Certificate> authorities)
            throws IOException, GeneralSecurityException {
        KeyStore trusted = KeyStore.getInstance("JKS");
        trusted.load(null, null);
        for (X509Certificate authority : authorities) {
            trusted.setCertificateEntry("authority-" + trusted.size(), authority);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(trusted);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }
}
