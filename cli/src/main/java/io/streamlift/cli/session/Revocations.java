package io.streamlift.cli.session;

import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.server.RevokedTokensFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The tokens that a stopped node knew to be revoked. */
public final class Revocations {
    private Revocations() {}

    /** Every node keeps them, so a file that cannot be read stops nothing. */
    public static List<TokenInfo> in(Path dataDirectory, Output output) {
        try {
            return RevokedTokensFile.read(dataDirectory);
        } catch (IOException e) {
            output.warn("The revoked tokens in " + dataDirectory + " cannot be read, so only other nodes' count: "
                    + e.getMessage());
            return List.of();
        }
    }
}
