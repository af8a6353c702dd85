package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.StreamPage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListingTest {
    @Test
    void streamsAreListedByPrefixInPagesAndWithinATokensRights() throws Exception {
        try (TestCluster cluster = new TestCluster("listing", 3, true)) {
            List<String> chats =
                    TestCluster.names("chat/", 2_100).stream().sorted().toList();
            cluster.appendToEach(chats);
            cluster.appendToEach(List.of("audit/1", "chat", "chat/gone", "mail/1"));
            cluster.client.retention("chat/gone").deleteForGood().join();
            cluster.wave("mail/", 3);

            assertThat(cluster.blocking.list("chat/").map(StreamPage.Entry::name))
                    .isEqualTo(chats);
            assertThat(cluster.client.list("", "audit/1", 1).join())
                    .isEqualTo(new StreamPage(List.of(new StreamPage.Entry("chat", 1)), "chat"));
            assertThat(cluster.json("stream list --prefix mail/")).hasToString("{\"stream\":\"mail/1\",\"factor\":3}");
            assertThat(cluster.cli("stream list --limit 2").succeeded().out()).isEqualTo("audit/1\nchat\n");

            Path token = cluster.local.dir().resolve("app.token");
            Files.writeString(
                    token,
                    cluster.cli("token create app --read mail/ --admin audit/ --append chat/")
                            .succeeded()
                            .out());
            assertThat(cluster.cli("stream list --token-file " + token)
                            .succeeded()
                            .out())
                    .isEqualTo("audit/1\nmail/1\n");
            cluster.cli("stream list --prefix chat/ --token-file " + token).failedSaying("no read right");
        }
    }
}
