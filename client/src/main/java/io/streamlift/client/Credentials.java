package io.streamlift.client;

import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** What a client needs for a secured cluster. A token is sent only over TLS, once the node has proved itself. */
public final class Credentials {
    /** For a cluster that is not secured. */
    public static final Credentials NONE = new Credentials(null, "");

    private final @Nullable SSLContext tls;
    private final String token;

    private Credentials(@Nullable SSLContext tls, String token) {
        this.tls = tls;
        this.token = token;
    }

    /**
     * Throws {@link IllegalArgumentException} if the file or the token is not what it should be.
     *
     * @param authority the cluster's {@code ca.pem}
     */
    public static Credentials ofToken(Path authority, String token) {
        return following(Tls.load(authority)).withToken(token);
    }

    /** Takes an operator's directory, whose certificate gives every right. */
    public static Credentials ofCertificate(Path directory) {
        return following(Tls.loadAs(Role.OPERATOR, directory));
    }

    /** New connections read the files again, so a renewal or a change of authority needs no restart. */
    public static Credentials following(Tls files) {
        return new Credentials(files.rereadingContext(Role.NODE), "");
    }

    /** Unlike the others, these do not read their files again by themselves. */
    public static Credentials of(Tls tls) {
        return new Credentials(tls.context(Role.NODE), "");
    }

    /** The token alone then decides what the client may do, whatever its certificate. */
    public Credentials withToken(String text) {
        if (tls == null) {
            throw new IllegalArgumentException("a token is never sent in the clear; give the cluster's ca.pem too");
        }
        if (Token.parse(text).isEmpty()) {
            throw new IllegalArgumentException("that is not a token; they begin with slt_");
        }
        return new Credentials(tls, text);
    }

    /** Trusts the cluster's nodes and nobody else, on their HTTP ports too. Null for {@link #NONE}. */
    public @Nullable SSLContext tls() {
        return tls;
    }

    /** Empty if there is none. */
    public String token() {
        return token;
    }
}
