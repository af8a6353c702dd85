package io.streamlift.faults.nemesis;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.load.Operator;
import io.streamlift.faults.load.Population;
import io.streamlift.faults.load.Waves;
import io.streamlift.local.FileTrees;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The operator's recovery of lost streams. It keeps the disks that episodes take out of nodes, and runs {@code stream
 * recover --all} on them and on every directory that a node has set aside.
 */
final class Salvage {
    /** The share of its streams that a run gives up for good, to see that a lost stream stays lost. */
    private static final double SPARE = 0.08;

    /** A stream with a short age limit is recovered only four minutes after its loss. */
    private static final Duration OWN_RECOVERY_PATIENCE = Duration.ofMinutes(7);

    private static final JsonMapper JSON = new JsonMapper();

    private final Stage stage;
    private final Path shelf;
    private final List<Path> disks = new ArrayList<>();

    /** The nodes whose disks are on offer as they were when they last ran. */
    private final Set<Integer> sound = new HashSet<>();

    private long retired;
    private long shortened;

    Salvage(Stage stage) throws IOException {
        this.stage = stage;
        this.shelf = Files.createDirectories(stage.cluster.dir().resolve("removed-disks"));
    }

    /** Moves a data directory to the shelf. The id is that of its node, or {@link NodeList#NOBODY} if it is not sound. */
    void keep(Path dataDir, int id) throws IOException {
        Files.move(dataDir, nextPlace(id));
    }

    void keepCopyOf(Path dataDir, int id) {
        FileTrees.copy(dataDir, nextPlace(id));
    }

    /** If this id is retired, its sound disk will be found among the directories that were set aside. */
    void expectSetAside(int id) {
        sound.add(id);
    }

    /** Whether the streams that only this node holds, with those already lost or shortened, are few enough to give up. */
    boolean canSpare(LocalProcess node) throws InterruptedException {
        long alone = stage.operator.streamsOn(stage.operator.idOf(node.name())).stream()
                .filter(entry -> entry.record().factor() == 1)
                .count();
        ClusterStatus status = stage.operator.status();
        return alone + status.lost() + shortened < SPARE * status.streams();
    }

    /** Starts nodes whose volumes are back, and records what they recover by themselves. None of that may lack an event. */
    void awaitOwnRecoveries(List<LocalProcess> nodes, Waves.Procedure start) throws InterruptedException, IOException {
        Map<LocalProcess, Long> logBytes = new HashMap<>();
        nodes.forEach(node -> logBytes.put(node, node.log().toFile().length()));
        Map<String, NodeList> recovered = lostStreams();
        long began = stage.recorder.now();
        start.run();
        boolean ended = Operator.within(
                OWN_RECOVERY_PATIENCE,
                () -> stage.operator.status().lost() == 0
                        || logBytes.entrySet().stream()
                                .map(each -> DiskFaults.logSince(each.getKey(), each.getValue()))
                                .allMatch(log -> log.contains("and 0 are left") || log.contains("is left for")));
        stage.recorder.expect(Promise.RECOVERY, ended, nodes + " end their own recoveries");
        recovered.keySet().removeAll(lostStreams().keySet());
        stage.say(nodes + " have recovered " + recovered.size() + " streams by themselves");
        recovered.forEach((stream, quorum) -> {
            long length = stage.load.population().recoveredWhole(stream);
            List<Integer> ids = quorum.stream().boxed().toList();
            stage.recorder.add(new Entry.Recovery(stream, began, stage.recorder.now(), ids, true, length, ""));
        });
    }

    private Map<String, NodeList> lostStreams() throws InterruptedException {
        Map<String, NodeList> lost = new HashMap<>();
        for (StreamEntry entry : stage.operator.streamsThatAre(StreamCondition.LOST)) {
            lost.put(entry.stream().toString(), entry.record().quorum());
        }
        lost.keySet().removeIf(stream -> !stage.load.population().owns(stream));
        return lost;
    }

    /** If a node has been retired since the last time, checks the list of lost streams and recovers what it can. */
    void recoverLostStreams() throws InterruptedException, IOException {
        recoverLostStreams(null);
    }

    /** The spare machine is started only if the manual says that a node is needed. */
    void recoverLostStreams(@Nullable LocalProcess spare) throws InterruptedException, IOException {
        long nowRetired = stage.operator.status().nodes().stream()
                .filter(node -> node.info().state() == NodeInfo.State.RETIRED)
                .count();
        List<Path> copies = copies();
        if (nowRetired > retired) {
            retired = nowRetired;
            // A wave leaves lost streams out, so one that was recovered as a wave ended would seem to have been missed.
            stage.load.waves().holdDuring(() -> {
                stage.load.survey().lostStreams();
                recover(copies, false, spare);
                if (isALiveDiskNeeded()) {
                    stage.load.survey().lostStreams();
                    recover(copies, true, spare);
                }
                if (spare != null && stage.operator.nodes().size() < Waves.MAX_FACTOR) {
                    stage.start(spare);
                }
                // Repair must give each recovered stream its factor back. No tail of the run starts from a stored
                // position.
                stage.operator.awaitHealth();
                stage.cluster.command(List.of("stream", "confirm-reset", "--all"));
                stage.load.survey().lostStreams();
            });
        }
        copies.forEach(FileTrees::delete);
        disks.forEach(FileTrees::delete);
        disks.clear();
        sound.clear();
    }

    /**
     * Whether a stream that is still lost lists a node that is not. Its copy there is empty or unfinished, as when it was lost before its
     * first event, and yet that node's disk could never be replaced.
     */
    private boolean isALiveDiskNeeded() throws InterruptedException {
        Set<Integer> living = stage.operator.nodes().stream().map(NodeInfo::id).collect(Collectors.toSet());
        return stage.operator.streamsThatAre(StreamCondition.LOST).stream()
                .anyMatch(entry -> entry.record().nodes().count(living::contains) > 0);
    }

    private void recover(List<Path> copies, boolean allowEmpty, @Nullable LocalProcess spare)
            throws InterruptedException, IOException {
        Population population = stage.load.population();
        Map<String, NodeList> lost = lostStreams();
        if (lost.isEmpty()) {
            return;
        }
        Set<Integer> living = stage.operator.nodes().stream().map(NodeInfo::id).collect(Collectors.toSet());
        List<String> command = new ArrayList<>(List.of("stream", "recover", "--all", "--accept-data-loss"));
        // Of a damaged disk, the operator takes what can be read. That excuses no loss where a sound copy is on offer.
        command.addAll(List.of("--on-damage", "keep_events", "--on-count", "show", "--on-age", "show"));
        if (allowEmpty) {
            command.add("--allow-empty");
        }
        copies.forEach(copy -> command.addAll(List.of("--from-dir", copy.toString())));
        stage.say("recover " + lost.size() + " lost streams, with " + copies.size() + " directories to look in");
        Set<Integer> holdingLeftCopies = stage.operator.status().nodes().stream()
                .filter(node -> node.toDrop() > 0)
                .map(node -> node.info().id())
                .collect(Collectors.toSet());
        boolean needsSpare = false;
        long start = stage.recorder.now();
        for (String line : stage.cluster.command(command)) {
            JsonNode result = JSON.readTree(line);
            String stream = result.get("stream").asString();
            NodeList quorum = lost.remove(stream);
            String note = result.get("note").asString();
            if (quorum != null
                    && spare != null
                    && note.startsWith("no other node is up that could take")
                    && living.stream().allMatch(id -> quorum.contains(id) || holdingLeftCopies.contains(id))) {
                needsSpare = true;
            } else if (quorum != null) {
                // Each acknowledged event is on a majority, and so on at least one of any half of the quorum.
                boolean whole = 2 * quorum.count(id -> living.contains(id) || sound.contains(id)) >= quorum.size();
                long length = result.hasNonNull("node") ? result.get("end").asLong() : Entry.NOWHERE;
                List<Integer> ids = quorum.stream().boxed().toList();
                stage.recorder.add(new Entry.Recovery(stream, start, stage.recorder.now(), ids, whole, length, note));
                if (length != Entry.NOWHERE && population.recovered(stream, length)) {
                    shortened++;
                }
            }
        }
        stage.recorder.expect(
                Promise.RECOVERY,
                lost.isEmpty(),
                "'stream recover --all' reports on every lost stream, but for " + lost.size() + "; see commands.log");
        if (spare != null && needsSpare) {
            stage.recorder.note("episode", "RETIRE_DEAD_NODE whose streams had copies on every other node");
            stage.start(spare);
            recover(copies, allowEmpty, null);
        }
    }

    private List<Path> copies() throws IOException {
        List<Path> copies = new ArrayList<>();
        for (LocalProcess node : stage.cluster.nodes()) {
            addMatches(node.dataDir(), "set-aside-*", copies);
        }
        for (Path disk : disks) {
            addMatches(disk, "{node,set-aside-*}", copies);
        }
        // A node that is stopped just as it joins has made no store yet, and the command refuses such a directory.
        copies.removeIf(Salvage::hasNoStore);
        return copies;
    }

    private static boolean hasNoStore(Path dir) {
        try (Stream<Path> files = Files.list(dir)) {
            return files.noneMatch(file -> file.getFileName().toString().startsWith("manifest"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void addMatches(Path dir, String glob, List<Path> to) throws IOException {
        if (Files.isDirectory(dir)) {
            try (DirectoryStream<Path> matches = Files.newDirectoryStream(dir, glob)) {
                matches.forEach(to::add);
            }
        }
    }

    private Path nextPlace(int id) {
        sound.add(id);
        disks.add(shelf.resolve("disk-" + disks.size()));
        return disks.getLast();
    }
}
