package io.streamlift.protocol.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.wire.MalformedException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongListsTest {
    @Test
    void aListOfAMillionNamesIsNotBuilt() {
        WaveSpec spec = WaveSpec.of(Selection.ofPrefix(""), 3).withOnto(Collections.nCopies(1_000_000, ""));
        byte[] payload =
                ClientCodec.encodeRequests(List.of(new Request.Administer(1, new AdminRequest.DryRun(spec, null))));

        assertThatThrownBy(() -> ClientCodec.decodeRequests(payload, rejection -> {}))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("too many items");
    }
}
