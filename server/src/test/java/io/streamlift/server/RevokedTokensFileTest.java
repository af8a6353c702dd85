package io.streamlift.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.storage.disk.DiskStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RevokedTokensFileTest {
    private static final int FULL = TokenInfo.MAX_IN_CLUSTER;
    private static final TokenInfo LEAKED = token(1);

    @Test
    @Timeout(60)
    void aTokenThatWasRevokedAndForgottenWhileTheNodeWasDownIsSavedAsRevoked(@TempDir Path dir)
            throws IOException, InterruptedException {
        new RevokedTokensFile(dir).save(tableOf(1, FULL, 0));
        while (Files.notExists(dir.resolve(DiskStorage.REVOKED_TOKENS))) {
            Thread.sleep(10);
        }
        assertThat(RevokedTokensFile.read(dir)).isEmpty();

        new RevokedTokensFile(dir).save(tableOf(2, FULL + 1, 0));

        while (RevokedTokensFile.read(dir).isEmpty()) {
            Thread.sleep(10);
        }
        assertThat(RevokedTokensFile.read(dir)).containsExactly(LEAKED.asRevoked());
    }

    @Test
    void theLatestRevocationOutlastsEarlierOnesAndLeavesRoomForTheValidTokens() {
        List<TokenInfo> table = tableOf(1, FULL, FULL - 10).stream()
                .map(token -> token.id() == LEAKED.id() ? LEAKED : token)
                .toList();
        List<TokenInfo> remembered = RememberedTokens.after(List.of(), table, 0);

        for (int first = 2; first < 500; first++) {
            remembered = RememberedTokens.after(remembered, tableOf(first, first + FULL - 1, FULL - 10), 0);
        }

        assertThat(remembered).hasSize(FULL).contains(LEAKED.asRevoked(), token(FULL));
    }

    @Test
    void aTokenThatHasExpiredOrThatARebuildHasLostIsNotTakenForRevoked() {
        assertThat(RememberedTokens.after(List.of(LEAKED.expiringAt(5)), tableOf(2, FULL + 1, FULL), 5))
                .noneMatch(token -> token.id() == LEAKED.id());
        assertThat(RememberedTokens.after(List.of(LEAKED), tableOf(2, 9, 0), 0)).noneMatch(TokenInfo::revoked);
    }

    private static List<TokenInfo> tableOf(long first, long last, long lastRevoked) {
        return LongStream.rangeClosed(first, last)
                .mapToObj(id -> id <= lastRevoked ? token(id).asRevoked() : token(id))
                .toList();
    }

    private static TokenInfo token(long id) {
        return new TokenInfo(id, "t", List.of(Grant.EVERYTHING), "digest " + id, 0, false);
    }
}
