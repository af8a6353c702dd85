package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.link.RegistryLink;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** Three real members of a registry, which reach each other through {@link MemberLinks}. */
final class RelayedRegistry implements AutoCloseable {
    private static final Pattern APPLIED = Pattern.compile("(?m)^streamlift_registry_applied_index (\\S+)");
    private static final int SEGMENT_HEADER_BYTES = 8;

    final MemberLinks links = new MemberLinks();
    final List<ShimmedServer> members = new ArrayList<>();
    final RegistryLink link;
    private final Map<ShimmedServer, String> addresses = new LinkedHashMap<>();
    private final Set<String> groups = new HashSet<>();

    /** By their indexes, the entries that some member has been seen to apply. */
    private final Map<Long, LogEntryProto> applied = new HashMap<>();

    RelayedRegistry(Path root) throws IOException, InterruptedException {
        for (int number = 1; number <= 3; number++) {
            ShimmedServer member = new ShimmedServer(root, "r" + number, number);
            members.add(member);
            addresses.put(member, links.relayTo(member));
        }
        link = new RegistryLink(addresses());
        for (ShimmedServer member : members) {
            start(member, "--create");
        }
    }

    List<String> addresses() {
        return List.copyOf(addresses.values());
    }

    void start(ShimmedServer member, String... more) throws IOException {
        member.start(Stream.concat(
                        Stream.of(
                                "registry",
                                "run",
                                "--advertise",
                                addresses.get(member),
                                "--registry",
                                String.join(",", addresses())),
                        Stream.of(more))
                .toList());
    }

    void startTheDead() throws IOException {
        for (ShimmedServer member : members) {
            if (!member.isRunning()) {
                start(member);
            }
        }
    }

    List<ShimmedServer> besides(ShimmedServer member) {
        return members.stream().filter(other -> !other.equals(member)).toList();
    }

    /** Waits until all three vote and store entries, and returns their leader. */
    ShimmedServer awaitWhole() throws InterruptedException {
        List<ShimmedServer> leaders = new ArrayList<>();
        eventually("all three members vote", () -> {
            assertThat(members).as("the members").allMatch(ShimmedServer::isRunning, "run");
            return members.stream().allMatch(member -> member.get("/healthz").isPresent())
                    && link.ask(new AdminRequest.Status()).join() instanceof RegistryReply.Cluster(var status)
                    && status.members().stream().filter(member -> member.up()).count() == members.size()
                    && leader().map(leaders::add).isPresent();
        });
        groups.addAll(
                Arrays.asList(leaders.getLast().data.resolve("raft").toFile().list()));
        return leaders.getLast();
    }

    /** Fails if an entry that a member has applied is not the one that any member has had applied there before. */
    void assertLogsAgree() throws IOException {
        for (ShimmedServer member : members) {
            long appliedIndex = member.get("/metrics")
                    .map(APPLIED::matcher)
                    .filter(Matcher::find)
                    .map(found -> (long) Double.parseDouble(found.group(1)))
                    .orElse(-1L);
            for (LogEntryProto entry : appliedIndex < 0 ? List.<LogEntryProto>of() : entriesOf(member)) {
                if (entry.getIndex() <= appliedIndex) {
                    assertThat(entry)
                            .as("entry %d of %s", entry.getIndex(), member)
                            .isEqualTo(applied.computeIfAbsent(entry.getIndex(), _ -> entry));
                }
            }
        }
    }

    int entriesCompared() {
        return applied.size();
    }

    @Override
    public void close() throws IOException {
        link.close();
        members.forEach(ShimmedServer::close);
        links.close();
        File[] floors = new File("/dev/shm/streamlift-registry-" + System.getProperty("user.name")).listFiles();
        Stream.ofNullable(floors)
                .flatMap(Arrays::stream)
                .filter(file -> groups.stream().anyMatch(file.getName()::startsWith))
                .forEach(File::delete);
    }

    private Optional<ShimmedServer> leader() {
        return members.stream()
                .filter(member -> member.get("/healthz").orElse("").contains("\"leader\":true"))
                .findAny();
    }

    /** A segment has a header, and then each entry with its length before it and a checksum after it. Zeros follow the last. */
    private static List<LogEntryProto> entriesOf(ShimmedServer member) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        for (File group : member.data.resolve("raft").toFile().listFiles()) {
            for (File segment : new File(group, "current").listFiles((_, name) -> name.startsWith("log_"))) {
                try {
                    InputStream in = new ByteArrayInputStream(Files.readAllBytes(segment.toPath()));
                    var _ = in.readNBytes(SEGMENT_HEADER_BYTES);
                    LogEntryProto entry = LogEntryProto.parseDelimitedFrom(in);
                    for (; entry != null && entry.getTerm() > 0; entry = LogEntryProto.parseDelimitedFrom(in)) {
                        entries.add(entry);
                        var _ = in.readNBytes(Integer.BYTES);
                    }
                } catch (NoSuchFileException | InvalidProtocolBufferException changedMeanwhile) {
                    // The member has just closed or purged that segment, or is writing its last entry.
                }
            }
        }
        return entries;
    }
}
