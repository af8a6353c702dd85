package io.streamlift.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class MainTest {
    @Test
    void anEventThatBeginsLikeTheOptionForHelpIsAnErrorAndNoSuccess() {
        PrintWriter nowhere = new PrintWriter(new StringWriter());

        int exit = Main.commandLine().setOut(nowhere).setErr(nowhere).execute("append", "chat", "-hi there");

        assertThat(exit).isEqualTo(2);
    }
}
