package io.streamlift.backup.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class SavedSettingsTest {
    @Test
    void aSavedDefaultWhosePrefixNoNameHasIsPassedOver() {
        FactorDefault sound = new FactorDefault("a/", 3, 0);
        WireWriter out = new WireWriter();
        out.varint(1);
        out.varint(1_000);
        out.varint(0);
        out.list(List.of(sound, new FactorDefault("a/x\r", 4, 7)), FactorDefault::write);
        out.bool(false);
        out.varint(0);

        assertThat(SavedSettings.read(new WireReader(out.toByteArray())).factors())
                .containsExactly(sound);
    }
}
