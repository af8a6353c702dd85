package io.streamlift.backup.s3;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/** All that a connection to a server goes by. Nothing is taken from the environment, the home directory or a metadata address. */
public record S3Access(
        URI endpoint,
        String region,
        String keyId,
        String secret,
        @Nullable String sessionToken) {
    /** Leaves out the keys. */
    @Override
    public String toString() {
        return endpoint + " in " + region;
    }
}
