package io.streamlift.protocol.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Accepts a certificate from the cluster's authority that has one of some roles. The role takes the place of a host
 * name: the authority signs for this cluster alone, and all holders of a role are trusted alike, wherever they run.
 */
final class RoleTrust extends X509ExtendedTrustManager {
    private final Supplier<X509TrustManager> authorities;
    private final List<Role> accepted;

    RoleTrust(Supplier<X509TrustManager> authorities, List<Role> accepted) {
        this.authorities = authorities;
        this.accepted = accepted;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        authorities.get().checkClientTrusted(chain, type);
        checkRole(chain[0]);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        authorities.get().checkServerTrusted(chain, type);
        checkRole(chain[0]);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        checkServerTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        checkServerTrusted(chain, type);
    }

    /** None is named to callers. BoringSSL would keep the list from the start, and they would withhold a new authority's certificates. */
    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }

    private void checkRole(X509Certificate certificate) throws CertificateException {
        if (Role.of(certificate).filter(accepted::contains).isEmpty()) {
            throw new CertificateException(
                    "the certificate of " + certificate.getSubjectX500Principal() + " has no role among " + accepted);
        }
    }
}
