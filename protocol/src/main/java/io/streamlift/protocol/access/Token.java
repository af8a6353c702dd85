package io.streamlift.protocol.access;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A token as its holder has it: {@code slt_ID_SECRET}, which needs no escaping in a header, a URL or a shell. The id
 * lets a node tell a token that is newer than its table from one that is wrong.
 */
public record Token(long id, Secret secret) {
    private static final Pattern TEXT = Pattern.compile("slt_([0-9]{1,18})_([0-9a-f]{" + Secret.DIGITS + "})");

    public static Optional<Token> parse(String text) {
        Matcher parts = TEXT.matcher(text);
        return parts.matches()
                ? Optional.of(new Token(Long.parseLong(parts.group(1)), new Secret(parts.group(2))))
                : Optional.empty();
    }

    /** Apart from {@code toString}, so that a token is never logged by accident. */
    public String text() {
        return "slt_" + id + "_" + secret.digits;
    }
}
