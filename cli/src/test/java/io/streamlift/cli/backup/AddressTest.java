package io.streamlift.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.cli.Main;
import io.streamlift.cli.session.LocalPath;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "gs://b/all",
                "https://b/all",
                "S3://b/all",
                "s3a://b",
                "s3:/b/all",
                "s3:b/all",
                " s3://b",
                "file:///b",
                "user@host:backups/x",
                "r2:bucket/x",
                "10.0.0.12:/backups",
                "arn:aws:s3:::bucket"
            })
    void noCommandTakesAnAddressForALocalFile(String address, @TempDir Path noCluster) {
        for (String command :
                List.of("backup create", "backup verify", "backup restore", "backup salvage", "export", "import")) {
            List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
            arguments.add(address);
            if (!command.endsWith("verify")) {
                arguments.add(command.endsWith("salvage") ? noCluster.toString() : "--dir=" + noCluster);
            }
            StringWriter errors = new StringWriter();

            int exit = Main.commandLine().setErr(new PrintWriter(errors)).execute(arguments.toArray(String[]::new));

            assertThat(errors.toString()).as(command).contains("'" + address + "' is an address");
            assertThat(exit).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"./s3://b", "/mnt/s3:/b", "backup-2027-01-09T09:30/all", "s3", "-"})
    void aLocalNameMayHoldAColon(String name) {
        assertThat(new LocalPath().convert(name)).isEqualTo(Path.of(name));
    }
}
