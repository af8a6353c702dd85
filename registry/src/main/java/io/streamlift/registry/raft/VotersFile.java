package io.streamlift.registry.raft;

import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards the file in which Ratis keeps the committed voters, for when the log no longer names them. If the disk is full, Ratis empties that
 * file and goes on. So each of its writes is checked, and a copy holds the last voters that were stored.
 */
public final class VotersFile {
    /** The registry that a directory belongs to. It has no voters if none were committed. */
    public record Stored(UUID group, List<Peer> voters) {}

    private static final Logger LOG = LoggerFactory.getLogger(VotersFile.class);
    private static final String NAME = "raft-meta.conf";
    private static final String COPY = NAME + ".copy";

    private final Path current;
    private List<String> names;

    VotersFile(Path current, boolean makesCopy) {
        this.current = current;
        names = makesCopy || !Files.notExists(current.resolve(COPY)) ? List.of(NAME, COPY) : List.of(NAME);
    }

    /** Must come before Ratis starts. Afterwards the file is sound or absent, and any copy has the same voters. */
    static void repair(Path current, boolean makesCopy) throws IOException {
        Path path = current.resolve(NAME);
        if (Files.notExists(path)) {
            return;
        }
        Optional<LogEntryProto> last = readFileOrCopy(current);
        if (last.isPresent()) {
            new VotersFile(current, makesCopy).confirm(last.get());
        } else {
            LOG.warn("{} names no voters, as after a full disk, so this member takes them from its log", path);
            Files.delete(path);
        }
    }

    /** Reads a member's data directory without knowing its registry. Empty if Ratis has never run on it. */
    public static Optional<Stored> readAny(Path directory) throws IOException {
        Path logs = RaftSetup.logDirectory(directory);
        if (Files.notExists(logs)) {
            return Optional.empty();
        }
        List<UUID> groups;
        try (Stream<Path> entries = Files.list(logs)) {
            groups = entries.map(entry -> UUID.fromString(entry.getFileName().toString()))
                    .toList();
        } catch (IllegalArgumentException e) {
            throw new IOException(logs + " holds more than a registry's log", e);
        }
        if (groups.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(new Stored(
                groups.getFirst(),
                readFileOrCopy(RaftSetup.currentDirectory(directory, groups.getFirst()))
                        .map(entry -> RaftDivision.fromRatis(
                                LogProtoUtils.toRaftConfiguration(entry).getCurrentPeers()))
                        .orElse(List.of())));
    }

    synchronized void keepCopy() {
        names = List.of(NAME, COPY);
    }

    /** Returns once the file and its copy name that entry's voters. Most elections change no voter, and so cost no write here. */
    synchronized void confirm(LogEntryProto entry) throws IOException {
        for (String name : names) {
            Optional<RaftConfigurationProto> named =
                    read(current.resolve(name)).map(LogEntryProto::getConfigurationEntry);
            if (!named.equals(Optional.of(entry.getConfigurationEntry()))) {
                DurableFiles.replace(current.resolve(name), entry.toByteArray());
            }
        }
    }

    private static Optional<LogEntryProto> readFileOrCopy(Path current) throws IOException {
        Optional<LogEntryProto> entry = read(current.resolve(NAME));
        return entry.isPresent() ? entry : read(current.resolve(COPY));
    }

    private static Optional<LogEntryProto> read(Path path) throws IOException {
        try {
            return Files.notExists(path)
                    ? Optional.empty()
                    : Optional.of(LogEntryProto.parseFrom(Files.readAllBytes(path)))
                            .filter(LogEntryProto::hasConfigurationEntry);
        } catch (InvalidProtocolBufferException torn) {
            return Optional.empty();
        }
    }
}
