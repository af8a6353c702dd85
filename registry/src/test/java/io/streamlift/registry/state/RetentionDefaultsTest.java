package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest.ListRetentionDefaults;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.RegistryReply.RetentionDefaults;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RetentionDefaultsTest {
    private static final long ANY = SetRetentionDefault.ANY_VERSION;

    private final Scene scene = new Scene(3);

    @Test
    void aNewStreamGetsThoseOfItsLongestPrefixAndNoOtherStreamChanges() {
        scene.create(1, "chat/old");
        Map.of("c", 1, "chat/", 2, "chat/a", 3, "chat/audit/", 0, "chat/b/x", 5)
                .forEach((prefix, count) -> scene.ask(set(prefix, count, 0, ANY)));
        scene.registry = new Registry(scene.store);

        Map.of("b", 0L, "c", 1L, "chat", 1L, "d", 0L, "chat/", 2L, "chat/b/y", 2L, "chat/az", 3L, "chat/audit/1", 0L)
                .forEach((name, count) -> assertThat(
                                scene.create(1, name).retention().maxCount())
                        .as(name)
                        .isEqualTo(count));
        assertThat(scene.create(1, "chat/old").retention()).isEqualTo(Retention.EVERYTHING);

        scene.ask(new SetRetentionDefault(new RetentionDefault("chat/a", 0, 0, 0), true, ANY));
        assertThat(scene.create(1, "chat/again").retention().maxCount()).isEqualTo(2);
        assertThat(scene.record(StreamName.of("chat/az")).retention().maxCount())
                .isEqualTo(3);
    }

    @Test
    void aChangeThatWasHeldUpUndoesNoLaterOne() {
        scene.ask(set("chat/", 1, 0, 0));
        scene.ask(new SetRetentionDefault(new RetentionDefault("chat/", 0, 0, 0), true, 1));
        scene.registry = new Registry(scene.store);

        assertThat(scene.ask(set("chat/", 1, 0, 0))).isEqualTo(new RetentionDefaults(2, List.of(), true));
        assertThat(scene.ask(new ListRetentionDefaults())).isEqualTo(new RetentionDefaults(2, List.of(), false));
    }

    @Test
    void tokensLeaveRoomForEachOtherAndForTheClustersAdmin() {
        for (int i = 0; i < RetentionDefaultCommands.MAX_DEFAULTS; i++) {
            long token = i < RetentionDefaultCommands.MAX_OF_ALL_TOKENS
                    ? 1 + i / RetentionDefaultCommands.MAX_OF_ONE_TOKEN
                    : 0;
            if (i == RetentionDefaultCommands.MAX_OF_ONE_TOKEN || i == RetentionDefaultCommands.MAX_OF_ALL_TOKENS) {
                assertThat(scene.rejection(set("more", 1, token == 0 ? 99 : 1, ANY)))
                        .contains("a token may set");
            }
            assertThat(scene.ask(set("p" + i, 1, token, ANY))).isInstanceOf(RetentionDefaults.class);
        }

        assertThat(scene.rejection(set("more", 1, 0, ANY))).contains("remove one");
        assertThat(scene.ask(set("p0", 2, 1, ANY))).as("a replacement").isInstanceOf(RetentionDefaults.class);
        assertThat(scene.rejection(set("", 1, 0, ANY))).contains("not empty");
        assertThat(scene.rejection(set("p0", -1, 0, ANY))).contains("negative");
    }

    private static SetRetentionDefault set(String prefix, long maxCount, long token, long expectedVersion) {
        return new SetRetentionDefault(new RetentionDefault(prefix, 0, maxCount, token), false, expectedVersion);
    }
}
