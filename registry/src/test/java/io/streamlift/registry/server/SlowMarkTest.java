package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.Unavailable;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.link.MarkFile;
import io.streamlift.registry.link.MembersFile;
import io.streamlift.registry.link.RegistryLink;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node is told of a record only once its disk can show that the registry had it. */
@Timeout(120)
class SlowMarkTest {
    private static final StreamName STREAM = StreamName.of("late");

    @TempDir
    Path root;

    private Members members;
    private RegistryLink link;
    private Path mark;
    private NodeRequest.Change create;

    @BeforeEach
    void bootANode() throws IOException {
        members = new Members(root, "a");
        link = new RegistryLink(List.of(members.address("a")), null, new MembersFile(root.resolve("members")));
        mark = root.resolve("members.mark");
        var booted = (Booted) insist(new NodeRequest.Boot(
                UUID.randomUUID(), UUID.randomUUID(), null, "m", "z", "m:1", "", 0, 0, false, 0, false));
        create = new NodeRequest.Change(
                new DiskWatermark(booted.node(), booted.boot(), 0), List.of(new RecordChange.Create(STREAM)));
        Files.delete(mark);
    }

    @AfterEach
    void stop() throws IOException {
        link.close();
        members.close();
    }

    @Test
    void aCreationWaitsForAFlushThatHangs() throws IOException, InterruptedException {
        // Opening a pipe that nobody reads hangs.
        assertThat(new ProcessBuilder("mkfifo", mark.toString()).start().waitFor())
                .isZero();
        CompletableFuture<RegistryReply> reply = link.ask(create);
        try {
            assertThatThrownBy(() -> reply.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        } finally {
            try (var _ = FileChannel.open(mark, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                Files.delete(mark);
            }
        }
    }

    @Test
    void neitherACreationNorALookupGivesTheRecordWhileTheMarkCannotBeWritten() throws IOException {
        Files.createDirectory(mark);
        var lookup = new NodeRequest.Lookup(List.of(STREAM), false);
        assertThat(insist(lookup)).as("the answer that there is no such stream").isInstanceOf(Records.class);
        assertThat(members.ask(create)).isInstanceOf(Records.class);

        assertThat(link.ask(create).join()).isInstanceOf(Unavailable.class);
        assertThat(link.ask(lookup).join()).isInstanceOf(Unavailable.class);

        Files.delete(mark);
        assertThat(insist(lookup)).isInstanceOf(Records.class);
        assertThat(new MarkFile(mark).latest().position()).isPositive();
    }

    private RegistryReply insist(RegistryRequest request) {
        RegistryReply[] reply = new RegistryReply[1];
        members.await("an answer", () -> {
            reply[0] = link.ask(request).join();
            return !(reply[0] instanceof Unavailable);
        });
        return reply[0];
    }
}
