package io.streamlift.protocol.access;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;

/** The 192 random bits of a token. They are made by whoever asks for it, and the cluster keeps only their digest. */
public final class Secret {
    static final int DIGITS = 48;

    final String digits;

    Secret(String digits) {
        this.digits = digits;
    }

    public static Secret random() {
        byte[] bytes = new byte[DIGITS / 2];
        new SecureRandom().nextBytes(bytes);
        return new Secret(HexFormat.of().formatHex(bytes));
    }

    /** SHA-256, in hexadecimal. Unlike a password, this much chance cannot be guessed, so it needs no slow hash. */
    public String digest() {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(ascii(digits)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    public boolean matches(String digest) {
        return MessageDigest.isEqual(ascii(digest()), ascii(digest));
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
