package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An argument that would be altered on its way is wrong usage, and is refused before any node is called. */
class ArgumentsTest {
    private static final int WRONG_USAGE = 2;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "stream delete chat --for-good --expect -1",
                "stream truncate chat --before 1 --expect 9223372036854775807",
                "append chat text --expect -1",
                "read chat --backward --from -1",
                "tail chat --from -1"
            })
    void aNumberThatIsNoPositionIsRefused(String line) {
        Cli run = Cli.run(line + " --connect 127.0.0.1:1 --timeout 1");

        run.failedSaying("is not a position");
        assertThat(run.exitCode()).isEqualTo(WRONG_USAGE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"append chat h\uFFFD\uFFFDllo", "stream delete dm/zo\uFFFD\uFFFD --for-good"})
    void textThatCouldNotBeDecodedIsRefused(String line) {
        Cli run = Cli.run(line + " --connect 127.0.0.1:1 --timeout 1");

        run.failedSaying("Use a UTF-8 locale");
        assertThat(run.exitCode()).isEqualTo(WRONG_USAGE);
    }
}
