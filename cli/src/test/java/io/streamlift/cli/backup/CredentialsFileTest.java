package io.streamlift.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialsFileTest {
    private static final String SECRET = "a/b+c#d=";

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[default]\naws_access_key_id = ID\naws_secret_access_key = %s",
                "[other]\naws_access_key_id = no\n[default] # ours\n# aws_access_key_id = old\naws_access_key_id=ID ; new\naws_secret_access_key=%s",
                "[profile backups]\noutput = json\naws_access_key_id = ID\naws_secret_access_key = %s",
                "export AWS_ACCESS_KEY_ID=\"ID\"\nexport AWS_SECRET_ACCESS_KEY='%s'",
                "AWS_ACCESS_KEY_ID=ID\nAWS_SECRET_ACCESS_KEY=%s",
                "$Env:AWS_ACCESS_KEY_ID=\"ID\"\n$Env:AWS_SECRET_ACCESS_KEY=\"%s\"",
                "access_key = ID\nsecret_key = %s",
                "Access key ID: ID\nSecret access key: %s",
                "Access key ID,Secret access key\nID,%s",
                "Access key ID\tSecret access key\nID\t%s",
                "\"Access key ID\";\"Secret access key\"\n\"ID\";\"%s\"",
                "User name,Password,Access key ID,Secret access key,Console login link\nme,,ID,%s,https://console.invalid/",
                "{\n  \"AccessKey\": {\n    \"AccessKeyId\": \"ID\",\n    \"SecretAccessKey\": \"%s\"\n  }\n}",
                "{\"url\":\"x\",\"accessKey\":\"ID\",\"secretKey\":\"%s\",\"api\":\"s3v4\"}"
            })
    void theUsualFormsGiveTheSameKeys(String form) throws IOException {
        String clean = form.replace("%s", SECRET);
        for (String text :
                List.of(clean, "\uFEFF" + clean.replace("\n", " \t\r\n") + "\r\n\r\n", "\n" + clean + "\n")) {
            CredentialsFile file = CredentialsFile.read(Files.writeString(dir.resolve("keys"), text), null);

            assertThat(List.of(file.keyId(), file.secret())).as(text).containsExactly("ID", SECRET);
        }
    }

    @Test
    void aProfileBringsItsOwnServerAndSession() throws IOException {
        Path path = Files.writeString(dir.resolve("keys"), """
                [a]
                aws_access_key_id = A
                [b]
                aws_access_key_id = B
                aws_session_token = T==
                region = eu-west-1
                endpoint_url = http://127.0.0.1:9000
                """);

        CredentialsFile file = CredentialsFile.read(path, "b");

        assertThat(file.keyId()).isEqualTo("B");
        assertThat(file.sessionToken()).hasValue("T==");
        assertThat(file.region()).hasValue("eu-west-1");
        assertThat(file.endpoint()).hasValue("http://127.0.0.1:9000");
        assertThatThrownBy(file::secret).hasMessageContaining("needs a line such as 'aws_secret_access_key");
        assertThatThrownBy(() -> CredentialsFile.read(path, null)).hasMessageContaining("choose one of [a, b]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\u201chush\u201d", "hush\u00a0", "\u001b[0mhush"})
    void aStrayCharacterIsNamed(String secret) throws IOException {
        Path path = Files.writeString(dir.resolve("keys"), "secret_key = " + secret);

        assertThatThrownBy(() -> CredentialsFile.read(path, null).secret())
                .hasMessageContaining("other than printable ASCII in its secret")
                .hasMessageNotContaining("hush");
    }

    @Test
    void aFileThatWouldNeedAGuessIsRefusedWithoutShowingItsSecret() throws IOException {
        Path twice = Files.writeString(dir.resolve("twice"), "secret_key = hush\nsecret_key = hush2");
        Path wide = Files.writeString(dir.resolve("wide"), "secret_key = hush", UTF_16);

        assertThatThrownBy(() -> CredentialsFile.read(twice, null))
                .hasMessageContaining("two values for secret_key")
                .hasMessageNotContaining("hush");
        assertThatThrownBy(() -> CredentialsFile.read(wide, null)).hasMessageContaining("save it as UTF-8");
    }
}
