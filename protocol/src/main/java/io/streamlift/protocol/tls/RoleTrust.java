package io.streamlift.protocol.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Accepts a certificate from the cluster's authority that has one of some roles. The role takes the place of a host
 * name: the authority signs for this cluster alone, and all holders of a role are trusted alike, wherever they run.
 */
final class RoleTrust extends X509ExtendedTrustManager {
    private final X509TrustManager authorities;
    private final List<Role> accepted;

    RoleTrust(X509TrustManager authorities, List<Role> accepted) {
        this.authorities = authorities;
        this.accepted = accepted;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        authorities.checkClientTrusted(chain, type);
        checkRole(chain[0]);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        authorities.checkServerTrusted(chain, type);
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

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.getAcceptedIssuers();
    }

    private void checkRole(X509Certificate certificate) throws CertificateException {
        if (Role.of(certificate).filter(accepted::contains).isEmpty()) {
            throw new CertificateException(
                    "the certificate of " + certificate.getSubjectX500Principal() + " has no role among " + accepted);
        }
    }
}
