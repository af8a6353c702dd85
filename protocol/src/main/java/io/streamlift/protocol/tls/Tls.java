package io.streamlift.protocol.tls;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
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

    private static final long REREAD_NANOS = 1_000_000_000;

    private final Path path;
    private final RenewableKeys keys;
    private long rereadDueNanos = System.nanoTime();

    private Tls(Path path, TlsFiles files) {
        this.path = path;
        keys = new RenewableKeys(files);
    }

    /**
     * Reads a holder's directory of {@code ca.pem}, {@code cert.pem} and {@code key.pem}; or, given a file, only the
     * authorities in it. Throws {@link IllegalArgumentException} with a sentence.
     */
    public static Tls load(Path path) {
        return new Tls(path, TlsFiles.read(path));
    }

    /** As {@link #load}, for a server: it should not start with a certificate that all the others will refuse. */
    public static Tls loadAs(Role role, Path directory) {
        return new Tls(directory, TlsFiles.readAs(role, directory));
    }

    /**
     * Reads the directory again, for the handshakes to come, and says whether it has changed. Open connections are not affected.
     * If {@link #loadAs} would refuse it, this throws the same and changes nothing.
     *
     * @param trial is given the new files first, and may refuse them in the same way
     */
    public boolean reloadAs(Role role, Consumer<Tls> trial) {
        TlsFiles files = TlsFiles.readAs(role, path);
        boolean changed = !files.hasCertificatesOf(keys.latest());
        if (changed) {
            trial.accept(new Tls(path, files));
            keys.renew(files);
        }
        return changed;
    }

    /** Of the certificate, which there must be. */
    public Instant expiry() {
        return keys.latest().expiry();
    }

    public KeyManager keys() {
        return keys;
    }

    /** Ends the handshake with anyone whose certificate is not the cluster's, or has another role. */
    public X509TrustManager trusting(Role... roles) {
        return new RoleTrust(() -> keys.latest().trust(), List.of(roles));
    }

    /**
     * The role of the caller's certificate, if it showed one that is valid now. A resumed session brings its certificate with no check,
     * though that may have expired or lost its authority since.
     */
    public Optional<Role> roleOfPeer(SSLSession session) {
        try {
            Certificate[] shown = session.getPeerCertificates();
            X509Certificate[] chain = Arrays.copyOf(shown, shown.length, X509Certificate[].class);
            keys.latest().trust().checkClientTrusted(chain, "UNKNOWN");
            return Role.of(chain[0]);
        } catch (SSLPeerUnverifiedException | CertificateException unproven) {
            return Optional.empty();
        }
    }

    /** The JDK's TLS, with this party's certificate and {@link #trusting} those roles. */
    public SSLContext context(Role... roles) {
        return contextWith(trusting(roles));
    }

    /**
     * The same for a client, which has no thread to watch its files. A handshake reads them again, at most once a second, before it judges
     * the server. The client's own certificate is chosen after that, so it is renewed too.
     */
    public SSLContext rereadingContext(Role... roles) {
        return contextWith(new RoleTrust(() -> reread().trust(), List.of(roles)));
    }

    private synchronized TlsFiles reread() {
        if (System.nanoTime() - rereadDueNanos >= 0) {
            rereadDueNanos = System.nanoTime() + REREAD_NANOS;
            try {
                TlsFiles files = TlsFiles.read(path);
                if (!files.hasCertificatesOf(keys.latest())) {
                    keys.renew(files);
                }
            } catch (IllegalArgumentException unusable) {
                // They may be half replaced, or have been temporary.
                System.getLogger(Tls.class.getName())
                        .log(System.Logger.Level.DEBUG, "keeping the certificates that are loaded", unusable);
            }
        }
        return keys.latest();
    }

    private SSLContext contextWith(TrustManager trust) {
        try {
            SSLContext context = SSLContext.getInstance(VERSION);
            context.init(new KeyManager[] {keys}, new TrustManager[] {trust}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK has no " + VERSION, e);
        }
    }
}
