package io.streamlift.faults.nemesis;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.faults.load.Operator;
import io.streamlift.faults.load.Waves;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** The episodes that harm a disk. Each harms one, on a cluster that has repaired and proven everything since the last. */
final class DiskFaults {
    /** Many heartbeats, so that the registry itself must know that the disk is old. */
    private static final long PLAINLY_OLD_MICROS = 10_000_000;

    /** How long a peer stays paused after the start on a slightly old disk. */
    private static final long PAUSED_MILLIS = 4_000;

    private final Stage stage;
    private final Salvage salvage;
    private final Recorder recorder;
    private final Path copies;
    private final Map<LocalProcess, Long> backedUpAt = new HashMap<>();
    private final Set<Integer> destroyed = new HashSet<>();
    private final Set<Integer> suspect = new HashSet<>();

    DiskFaults(Stage stage, Salvage salvage) throws IOException {
        this.stage = stage;
        this.salvage = salvage;
        this.recorder = stage.recorder;
        this.copies = Files.createDirectories(stage.cluster.dir().resolve("copies"));
        for (LocalProcess process : stage.cluster.processes()) {
            backUp(process);
        }
    }

    boolean mustBeRetired(int id) {
        return destroyed.contains(id);
    }

    boolean mayBeRetired(int id) {
        return suspect.contains(id);
    }

    /** The old disk is gone for good if the run can spare its streams. Otherwise the operator gets it back. */
    void empty(LocalProcess node) throws InterruptedException, IOException {
        if (salvage.canSpare(node)) {
            destroyed.add(harm(node));
            recorder.note("episode", "EMPTY_DISK with nothing left to salvage");
            wipe(node);
        } else {
            remove(node);
        }
    }

    /** Kills the node, unless it has been stopped, and swaps its disk for an empty one. The operator keeps the old. */
    void remove(LocalProcess node) throws InterruptedException, IOException {
        int id = harm(node);
        destroyed.add(id);
        stage.kill(List.of(node));
        stage.say("take out the disk of " + node);
        salvage.keep(node.dataDir(), id);
    }

    /**
     * Starts one or two members of a quorum on empty directories, as if their volumes had not been mounted, and then
     * on their true disks. That must lose nothing. If the operator wrongly gave {@code --replace-lost-disk}, it may lose
     * streams at factor 1 or 2, and all of those must come back from the directories that were set aside.
     */
    void unmounted(SplittableRandom random) throws InterruptedException, IOException {
        List<LocalProcess> nodes = Stage.some(stage.busyQuorum(), 1 + random.nextInt(2), random);
        boolean replace = random.nextBoolean();
        for (LocalProcess node : nodes) {
            int id = replace ? harm(node) : stage.operator.idOf(node.name());
            suspect.add(id);
            salvage.expectSetAside(id);
        }
        nodes.forEach(stage::stop);
        for (LocalProcess node : nodes) {
            stage.say("unmount the volume of " + node);
            Files.move(node.dataDir(), copies.resolve("volume-" + node));
        }
        Thread.sleep(random.nextInt(3_000));
        if (replace) {
            nodes.forEach(stage::launchAiling);
        } else {
            stage.say("start " + nodes + " without --replace-lost-disk");
            nodes.forEach(LocalProcess::launchKeepingOldDisk);
        }
        Operator.within(
                Duration.ofSeconds(12), () -> nodes.stream().allMatch(node -> !node.isRunning() || node.isServing()));
        List<LocalProcess> joined =
                nodes.stream().filter(LocalProcess::isServing).toList();
        if (!replace || joined.isEmpty()) {
            mount(nodes);
            return;
        }
        List<LocalProcess> refused =
                nodes.stream().filter(node -> !joined.contains(node)).toList();
        mount(refused);
        refused.forEach(stage::launch);
        stage.load.waves().holdDuring(() -> {
            mount(joined);
            salvage.awaitOwnRecoveries(joined, () -> {
                var _ = stage.heal(this::retireIfRefused);
            });
        });
    }

    private void mount(List<LocalProcess> nodes) throws InterruptedException, IOException {
        for (LocalProcess node : nodes) {
            stage.stop(node);
        }
        for (LocalProcess node : nodes) {
            // A node that joined on the empty directory may have been given streams there.
            int id = stage.operator.idOf(node.name());
            if (!suspect.contains(id)) {
                salvage.keep(node.dataDir(), harm(node));
            }
            stage.say("mount the volume of " + node);
            node.wipe();
            Files.move(copies.resolve("volume-" + node), node.dataDir());
        }
    }

    void old(LocalProcess node) throws InterruptedException, IOException {
        awaitOldBackup(node);
        int id = harm(node);
        destroyed.add(id);
        restoreBackup(node);
        salvage.keepCopyOf(copies.resolve(node.name()), id);
    }

    /**
     * For a moment, only the victim and one other member of a quorum store anything. Then the victim forgets that
     * moment and the other is paused, so that a majority made of the victim and the laggard would lose it.
     */
    void slightlyOld(SplittableRandom random) throws InterruptedException, IOException {
        List<LocalProcess> quorum = Stage.some(stage.busyQuorum(), 3, random);
        stage.cutFromNodes(quorum.get(1));
        Thread.sleep(2_500);
        // A heartbeat follows a pause at once and gives the rollback away, unless the registry cannot hear it.
        boolean unheard = random.nextInt(4) > 0;
        int millis = random.nextInt(20, unheard ? 1_500 : 400);
        if (unheard && random.nextInt(3) > 0) {
            hideFromWitnesses(quorum.get(0), quorum.get(2));
        }
        rollBack(quorum.get(0), unheard, () -> Thread.sleep(millis), () -> stage.pause(quorum.get(2)));
        Thread.sleep(PAUSED_MILLIS);
    }

    /**
     * Leaves the victim one peer, with which it can commit at factor 3. Its streams at factor 1 lack a second witness, and acknowledge
     * nothing. So if that peer cannot testify when the victim starts, a disk that forgets this time passes for a good one.
     */
    void hideFromWitnesses(LocalProcess victim, LocalProcess peer) {
        stage.say("cut " + victim + " from the registry, and from every node but " + peer);
        // First, or it would be given that peer as its only witness.
        stage.cluster.faults().cutFromRegistry(victim);
        for (LocalProcess other : stage.cluster.nodes()) {
            if (!other.equals(victim) && !other.equals(peer)) {
                stage.cutOneWay(victim, other);
                stage.cutOneWay(other, victim);
            }
        }
    }

    /**
     * Makes the victim's disk forget a moment. If that passes for a good disk, nothing is excused. Returns once the network is mended and the victim serves again.
     */
    void rollBack(LocalProcess victim, boolean unheard, Waves.Procedure moment, Runnable whileDead)
            throws InterruptedException, IOException {
        int id = stage.operator.idOf(victim.name());
        if (unheard) {
            stage.say("cut " + victim + " from the registry");
            stage.cluster.faults().cutFromRegistry(victim);
            Thread.sleep(200);
        }
        Path copy = copies.resolve("moment");
        stage.say("copy the disk of " + victim);
        copyWhilePaused(victim, copy);
        moment.run();
        stage.kill(List.of(victim));
        whileDead.run();
        stage.say("put back the disk of " + victim + " as it was a moment before");
        victim.restoreDataFrom(copy);
        Thread.sleep(1_000);
        long restarted = recorder.now();
        stage.cluster.faults().healAll();
        startBesideThePaused(victim, id);
        if (stage.operator.idOf(victim.name()) == id) {
            recorder.note("episode", "SLIGHTLY_OLD_DISK that passed for a good one");
        } else {
            recorder.note("episode", "SLIGHTLY_OLD_DISK that was recognised");
            suspect.add(id);
            recorder.add(new Entry.Harm(restarted, id));
        }
    }

    /** With one of four nodes cut off, the victim had only two witnesses, and must hear both. With more nodes it may wait for none. */
    private void startBesideThePaused(LocalProcess victim, int id) throws InterruptedException, IOException {
        List<LocalProcess> paused =
                stage.cluster.nodes().stream().filter(LocalProcess::isPaused).toList();
        List<String> names = paused.stream().map(LocalProcess::name).toList();
        long logBytes = Files.size(victim.log());
        stage.launch(victim);
        Operator.Condition ended = () -> !victim.isRunning() || victim.isServing();
        recorder.expect(
                Promise.RECOVERY,
                Operator.asSoonAs(Operator.PATIENCE, ended),
                victim + " serves or exits, whichever witness is paused");
        if (logSince(victim, logBytes).contains("wait for more of its witnesses")) {
            recorder.expect(
                    Promise.RECOVERY,
                    stage.cluster.nodes().size() <= 4 || Operator.eventually(() -> isVerifiedOrStopped(victim, id)),
                    victim + " needs no paused witness");
            awaitLateTestimony(victim, id, paused, logBytes);
        }
        if (!victim.isRunning() && Refusal.isOnlyFor(logSince(victim, logBytes), names)) {
            startAgainAfterRefusal(victim, id, paused);
        }
    }

    /**
     * The registry keeps a disk that may have the last copy of a lost stream. If the run has destroyed that disk, the operator gives it
     * up by force, as the refusal advises.
     */
    void retireIfRefused(LocalProcess node, String log) throws InterruptedException {
        if (!node.isRegistryMember()
                && mustBeRetired(stage.operator.idOf(node.name()))
                && Refusal.isOnlyForLostStreams(log)
                && stage.operator.status().lost() > 0) {
            stage.excuseExit(node);
            stage.say("retire " + node + " by force, since its start was refused");
            stage.operator.ask(new AdminRequest.Retire(node.name(), true, true), RegistryReply.Done.class);
        }
    }

    /** Its streams at factor 1 wait meanwhile. If the testimony shows that the disk is old, the node stops, and joins anew at its next start. */
    private void awaitLateTestimony(LocalProcess victim, int id, List<LocalProcess> paused, long logBytes)
            throws InterruptedException {
        recorder.note("episode", "SLIGHTLY_OLD_DISK that started before its witnesses had testified");
        Thread.sleep(PAUSED_MILLIS);
        stage.say("resume " + paused + ", whose testimony " + victim + " awaits");
        paused.forEach(LocalProcess::resume);
        stage.await(victim + " is verified, or has stopped", () -> isVerifiedOrStopped(victim, id));
        if (!victim.isRunning() && Refusal.isExposed(logSince(victim, logBytes))) {
            stage.excuseExit(victim);
            startAndAwait(victim);
            recorder.expect(
                    Promise.P5,
                    stage.operator.idOf(victim.name()) != id,
                    victim + " gave up id " + id + " with its disk");
        }
    }

    private boolean isVerifiedOrStopped(LocalProcess node, int id) throws InterruptedException {
        return !node.isRunning()
                || stage.operator.shows(status -> !status.nodes().get(id - 1).lacksWitnesses());
    }

    static String logSince(LocalProcess process, long bytes) {
        try {
            return Files.readString(process.log(), StandardCharsets.ISO_8859_1).substring(Math.toIntExact(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void startAndAwait(LocalProcess node) throws InterruptedException {
        stage.launch(node);
        Operator.asSoonAs(Operator.PATIENCE, () -> !node.isRunning() || node.isServing());
    }

    /**
     * A paused peer looks like one that has crashed, and may need the word of the disk that is to be replaced. So that start may be
     * refused, if it names only such peers and changes nothing. Once they are back it must succeed. Any other exit is a violation.
     */
    private void startAgainAfterRefusal(LocalProcess victim, int id, List<LocalProcess> paused)
            throws InterruptedException {
        stage.excuseExit(victim);
        recorder.note("episode", "SLIGHTLY_OLD_DISK that was not replaced beside a paused peer");
        Thread.sleep(PAUSED_MILLIS);
        recorder.expect(
                Promise.P5,
                stage.operator.nodes().stream()
                                .anyMatch(node -> node.id() == id && node.state() != NodeInfo.State.RETIRED)
                        && stage.operator.idOf(victim.name()) == id,
                "the refused start of " + victim + " left id " + id + " as it was");
        for (LocalProcess peer : paused) {
            stage.say("resume " + peer);
            peer.resume();
            int peerId = stage.operator.idOf(peer.name());
            stage.await(peer + " is proven", () -> stage.operator.shows(status -> Restarts.isProven(status, peerId)));
        }
        startAndAwait(victim);
        recorder.expect(
                Promise.P5, stage.operator.idOf(victim.name()) != id, victim + " gave up id " + id + " with its disk");
    }

    /** The node must keep running. It may be unable to start again, but must come back with its id and its data once there is room. */
    void full(LocalProcess node) throws InterruptedException, IOException {
        stage.stop(node);
        Path copy = copies.resolve("full");
        DiskTools.delete(copy);
        node.copyDataTo(copy);
        if (!DiskTools.mountSmallDisk(node.dataDir(), copy)) {
            recorder.announce("skipped", "FULL_DISK, because mounting a tmpfs is not permitted");
            return;
        }
        try {
            stage.launchAiling(node);
            Operator.eventually(() -> !node.isRunning() || node.isServing());
            if (node.isRunning()) {
                stage.expectUp(node);
            }
            stage.say("fill the disk of " + node);
            Path ballast = node.dataDir().resolve("ballast");
            boolean stopped = Operator.within(Duration.ofSeconds(25), () -> {
                DiskTools.fill(ballast);
                return !node.isRunning();
            });
            recorder.note("episode", stopped ? "FULL_DISK that stopped the node" : "FULL_DISK that the node outlived");
            stage.kill(List.of(node));
            // Space set aside beforehand can carry a node far, but a start has files to write.
            stage.launchAiling(node);
            Operator.within(Duration.ofSeconds(10), () -> !node.isRunning());
            recorder.note(
                    "episode",
                    node.isRunning() ? "FULL_DISK that it started on" : "FULL_DISK that it could not start on");
            stage.kill(List.of(node));
            Files.deleteIfExists(ballast);
            DiskTools.delete(copy);
            node.copyDataTo(copy);
        } finally {
            DiskTools.unmount(node.dataDir());
        }
        node.restoreDataFrom(copy);
    }

    /**
     * The process may refuse the disk, or serve from it, but must give no wrong answer. Damage can lie hidden, and
     * would make the next fault a second one, so the disk is then replaced. The operator salvages from the damaged
     * disk, and from a backup that was taken just before the damage.
     */
    void flipBits(LocalProcess process, SplittableRandom random) throws InterruptedException, IOException {
        if (!process.isRegistryMember()) {
            destroyed.add(harm(process));
        }
        int id = stage.operator.idOf(process.name());
        stage.stop(process);
        if (!process.isRegistryMember()) {
            salvage.keepCopyOf(process.dataDir(), NodeList.NOBODY);
        }
        stage.say("flip bits of " + process + " in " + DiskTools.flipBits(process.dataDir(), random));
        stage.launchAiling(process);
        Operator.within(Duration.ofSeconds(30), () -> !process.isRunning() || process.isServing());
        Operator.within(Duration.ofSeconds(8), () -> !process.isRunning());
        if (process.isServing() && stage.operator.idOf(process.name()) != id) {
            recorder.note("episode", "FLIPPED_BITS after which the node set its disk aside");
            stage.launch(process);
            return;
        }
        recorder.note(
                "episode",
                process.isServing() ? "FLIPPED bits that were served from" : "FLIPPED bits that stopped the process");
        if (!process.isRegistryMember()) {
            // It may have taken a new id just before it stopped.
            destroyed.add(harm(process));
            stage.kill(List.of(process));
            salvage.keep(process.dataDir(), NodeList.NOBODY);
        }
        wipe(process);
    }

    /** Meanwhile one more member lags and the third is paused, so that a vote from the harmed one would lose records. */
    void harmMember(LocalProcess member, boolean old, SplittableRandom random)
            throws InterruptedException, IOException {
        awaitOldBackup(member);
        List<LocalProcess> others = Stage.some(
                stage.cluster.registry().stream()
                        .filter(other -> !other.equals(member))
                        .toList(),
                2,
                random);
        stage.pause(others.getFirst());
        Thread.sleep(4_000);
        stage.pause(others.getLast());
        if (old) {
            restoreBackup(member);
        } else {
            wipe(member);
        }
        stage.say("resume " + others.getFirst());
        others.getFirst().resume();
        stage.launch(member);
        Thread.sleep(7_000);
    }

    private int harm(LocalProcess node) throws InterruptedException {
        int id = stage.operator.idOf(node.name());
        recorder.add(new Entry.Harm(recorder.now(), id));
        return id;
    }

    private void wipe(LocalProcess process) {
        stage.kill(List.of(process));
        stage.say("empty the disk of " + process);
        process.wipe();
    }

    private void awaitOldBackup(LocalProcess process) throws InterruptedException {
        Operator.eventually(() -> recorder.now() - backedUpAt.getOrDefault(process, 0L) > PLAINLY_OLD_MICROS);
    }

    /** The disk that it replaces becomes the next backup. */
    private void restoreBackup(LocalProcess process) throws IOException {
        Path backup = copies.resolve(process.name());
        Path older = copies.resolve("older");
        DiskTools.delete(older);
        Files.move(backup, older);
        stage.kill(List.of(process));
        stage.say(
                "put back the disk of " + process + " from " + Recorder.seconds(backedUpAt.getOrDefault(process, 0L)));
        process.copyDataTo(backup);
        backedUpAt.put(process, recorder.now());
        process.restoreDataFrom(older);
    }

    void backUp(LocalProcess process) throws IOException {
        backedUpAt.put(process, copyWhilePaused(process, copies.resolve(process.name())));
    }

    /** Returns a time before which the process did nothing that the copy lacks. */
    private long copyWhilePaused(LocalProcess process, Path copy) throws IOException {
        DiskTools.delete(copy);
        stage.noteHindered(List.of(process));
        process.pause();
        process.copyDataTo(copy);
        long copied = recorder.now();
        process.resume();
        return copied;
    }
}
