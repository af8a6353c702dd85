package io.streamlift.backup.s3;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Such an address as {@code s3://bucket/backups/all}.
 *
 * @param prefix empty, or a path that ends with a slash
 */
public record S3Address(String bucket, String prefix) {
    public static final String SCHEME = "s3://";

    /** Servers and proxies differ in what they make of empty names, dots and blanks at the ends. */
    private static final Pattern FORM = Pattern.compile(
            SCHEME + "([A-Za-z0-9][A-Za-z0-9._-]{1,254})((?:/(?!\\.\\.?(?:/|$))[^/\\p{Cntrl}]+(?<! ))*)/?");

    public static S3Address parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "'" + text
                            + "' is not of the form s3://BUCKET/PATH. No name in the path may be empty, . or .., or end with a blank. Give the server with --s3-endpoint.");
        }
        return new S3Address(
                parts.group(1), parts.group(2).isEmpty() ? "" : parts.group(2).substring(1) + "/");
    }

    String locate(String key) {
        String whole = SCHEME + bucket + "/" + prefix + key;
        return key.isEmpty() ? whole.substring(0, whole.length() - 1) : whole;
    }
}
