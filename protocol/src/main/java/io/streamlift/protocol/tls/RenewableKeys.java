package io.streamlift.protocol.tls;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Gives each handshake the latest certificate. Every reading of the files keeps an alias of its own, its index, so that a
 * handshake which spans a renewal gets a certificate and a key that belong together.
 */
final class RenewableKeys extends X509ExtendedKeyManager {
    private final List<TlsFiles> readings = new CopyOnWriteArrayList<>();

    RenewableKeys(TlsFiles first) {
        readings.add(first);
    }

    void renew(TlsFiles files) {
        readings.add(files);
    }

    TlsFiles latest() {
        return readings.get(readings.size() - 1);
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return readings.get(Integer.parseInt(alias)).chainArray();
    }

    @Override
    public @Nullable PrivateKey getPrivateKey(String alias) {
        return readings.get(Integer.parseInt(alias)).key();
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return aliasFor(keyTypes);
    }

    @Override
    public @Nullable String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return aliasFor(keyTypes);
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return aliasFor(keyType);
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return aliasFor(keyType);
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return Stream.ofNullable(aliasFor(keyType)).toArray(String[]::new);
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return getClientAliases(keyType, issuers);
    }

    private @Nullable String aliasFor(String... keyTypes) {
        int index = readings.size() - 1;
        PrivateKey key = readings.get(index).key();
        return key != null && Arrays.asList(keyTypes).contains(key.getAlgorithm()) ? Integer.toString(index) : null;
    }
}
