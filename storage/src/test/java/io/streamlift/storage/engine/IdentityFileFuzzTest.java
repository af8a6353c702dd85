package io.streamlift.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Identity;
import io.streamlift.storage.Samples;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class IdentityFileFuzzTest {
    /** Gives the bytes a valid checksum, so that they reach the parser. */
    @FuzzTest
    void anyBytesDecodeOrAreRefused(byte[] body) {
        CRC32C crc = new CRC32C();
        crc.update(body);
        byte[] bytes = Arrays.copyOf(body, body.length + Integer.BYTES);
        Bytes.putInt(bytes, body.length, (int) crc.getValue());
        try {
            Identity identity = IdentityFile.decode(bytes);
            assertThat(IdentityFile.decode(IdentityFile.encode(identity))).isEqualTo(identity);
        } catch (DamagedException | UnsupportedFormatException e) {
            assertThat(e).hasMessageMatching(".*(identity|format).*");
        }
    }

    @Test
    void aChangedFileIsDamage() {
        Random random = new Random(1);
        byte[] file = IdentityFile.encode(Samples.identity(300));
        for (int i = 0; i < 3000; i++) {
            byte[] changed = Samples.mutated(file, random);
            if (!Arrays.equals(changed, file)) {
                assertThatThrownBy(() -> IdentityFile.decode(changed)).isInstanceOf(DamagedException.class);
            }
            anyBytesDecodeOrAreRefused(changed);
        }
    }
}
