package io.streamlift.protocol.tls;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** What one party brings to TLS: the authorities it trusts and, unless it is a client with a token, a certificate. */
public final class Tls {
    public static final String AUTHORITY_FILE = "ca.pem";
    public static final String CERTIFICATE_FILE = "cert.pem";
    public static final String KEY_FILE = "key.pem";

    /** The only version spoken where both ends are ours. */
    public static final String VERSION = "TLSv1.3";

    /** How a TLS handshake begins. A greeting in the clear begins with a zero. */
    public static final byte FIRST_BYTE = 22;

    private static final char[] NO_PASSWORD = {};

    private final X509TrustManager authorities;
    private final KeyManagerFactory keys;
    private final List<X509Certificate> chain;

    private Tls(Path path) throws IOException, GeneralSecurityException {
        boolean holder = Files.isDirectory(path);
        KeyStore trusted = emptyStore();
        for (X509Certificate authority : Pem.certificates(holder ? path.resolve(AUTHORITY_FILE) : path)) {
            trusted.setCertificateEntry("authority-" + trusted.size(), authority);
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        authorities = (X509TrustManager) trust.getTrustManagers()[0];

        chain = holder ? Pem.certificates(path.resolve(CERTIFICATE_FILE)) : List.of();
        KeyStore own = emptyStore();
        if (holder) {
            own.setKeyEntry("own", Pem.key(path.resolve(KEY_FILE), chain.get(0)), NO_PASSWORD, chainArray());
        }
        keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(own, NO_PASSWORD);
    }

    /**
     * Reads a holder's directory of {@code ca.pem}, {@code cert.pem} and {@code key.pem}; or, given a file, only the
     * authorities in it. Throws {@link IllegalArgumentException} with a sentence.
     */
    public static Tls load(Path path) {
        try {
            return new Tls(path);
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException("there is no file " + e.getFile(), e);
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot read the certificates in " + path + ": " + e, e);
        }
    }

    /** As {@link #load}, for a server: it should not start with a certificate that all the others will refuse. */
    public static Tls loadAs(Role role, Path directory) {
        Tls tls = load(directory);
        if (!tls.hasCertificate()) {
            throw new IllegalArgumentException(directory + " is not a directory with a certificate and its key");
        }
        if (tls.expiry().isBefore(Instant.now())) {
            throw new IllegalArgumentException("the certificate in " + directory + " expired at " + tls.expiry());
        }
        try {
            tls.trusting(role).checkClientTrusted(tls.chainArray(), "UNKNOWN");
            return tls;
        } catch (CertificateException e) {
            throw new IllegalArgumentException(
                    directory + " holds no valid " + role.unit() + " certificate: " + e.getMessage(), e);
        }
    }

    public boolean hasCertificate() {
        return !chain.isEmpty();
    }

    /** Of the certificate, which there must be. */
    public Instant expiry() {
        return chain.get(0).getNotAfter().toInstant();
    }

    public KeyManagerFactory keys() {
        return keys;
    }

    /** Ends the handshake with anyone whose certificate is not the cluster's, or has another role. */
    public X509TrustManager trusting(Role... roles) {
        return new RoleTrust(authorities, List.of(roles));
    }

    /** The JDK's TLS, with this party's certificate and {@link #trusting} those roles. */
    public SSLContext context(Role... roles) {
        try {
            SSLContext context = SSLContext.getInstance(VERSION);
            context.init(keys.getKeyManagers(), new TrustManager[] {trusting(roles)}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK has no " + VERSION, e);
        }
    }

    private X509Certificate[] chainArray() {
        return chain.toArray(new X509Certificate[0]);
    }

    /** Of this type because it never leaves memory, and PKCS #12 would spend a tenth of a second encrypting it. */
    private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
