package io.streamlift.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.cli.session.Exit;
import java.io.File;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class MainTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void aCommandWhoseOutputIsLostDoesNotSucceed() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process command = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), Main.class.getName(), "token", "--help")
                .redirectOutput(new File("/dev/full"))
                .start();

        assertThat(command.getErrorStream()).asString(StandardCharsets.UTF_8).contains("the output cannot be written");
        assertThat(command.waitFor()).isEqualTo(Exit.UNKNOWN);
    }

    @Test
    void anEventThatBeginsLikeTheOptionForHelpIsAnErrorAndNoSuccess() {
        PrintWriter nowhere = new PrintWriter(new StringWriter());

        int exit = Main.commandLine().setOut(nowhere).setErr(nowhere).execute("append", "chat", "-hi there");

        assertThat(exit).isEqualTo(2);
    }
}
