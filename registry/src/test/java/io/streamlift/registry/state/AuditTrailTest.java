package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.Actor;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AuditEntry;
import io.streamlift.protocol.registry.AuditNote;
import io.streamlift.protocol.registry.GoodBackup;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.Ticket;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.AuditTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AuditTrailTest {
    private static final Actor ANN = new Actor("token 7 (ann)", "10.0.0.7");
    private static final StreamName STREAM = StreamName.of("chat/1");

    private final Scene scene = new Scene(4);

    @Test
    void aChangeIsRecordedWithItsCallerAndARefusalIsNot() {
        scene.ask(by(
                ANN, ticketed(new AdminRequest.StartWave(scene.token(), WaveSpec.of(Selection.ofPrefix("chat/"), 3)))));
        scene.ask(by(ANN, ticketed(new AdminRequest.SetDefaultFactor(9))));
        scene.ask(by(ANN, new AdminRequest.RevokeToken(44)));
        scene.ask(new AdminRequest.AddMember("rejoining"));
        scene.ask(ticketed(new AdminRequest.Retire("n4", true, true)));

        assertThat(after(0))
                .containsExactly(
                        new AuditEntry(
                                1, scene.wallMillis, ANN, "wave.start", "wave 1: chat/* to factor 3, new streams too"),
                        new AuditEntry(
                                2,
                                scene.wallMillis,
                                Actor.DIRECT,
                                "node.retire",
                                "'n4', by force, accepting a loss of data"));
    }

    @Test
    void atTheFourthVersionARestoreIsRecordedInTheWordsOfThatRelease() {
        Scene old = new Scene(0);
        old.versions = VersionRange.ofBuild(ClusterVersion.FOURTH);
        old.add();
        old.ask(new AdminRequest.MarkSalvage("a/", true));

        assertThat(((RegistryReply.Audit) old.ask(new AdminRequest.ListAudit(0, 100))).entries())
                .singleElement()
                .satisfies(entry -> assertThat(entry.detail()).startsWith("began a salvage's restore of "));
    }

    @Test
    void aRecoveryIsRecordedOnce() {
        scene.create(1, STREAM.toString());
        scene.retireStopped(1);
        scene.pass(1_000);
        var recovery =
                new NodeRequest.CheckedRecovery(new AdminRequest.Recover(STREAM, 1, "n2", 0, 0), 0, 0, 0).by(ANN);

        assertThat(scene.askUntilAnswered(recovery)).isInstanceOf(RegistryReply.Records.class);
        assertThat(scene.ask(recovery)).isInstanceOf(RegistryReply.Records.class);

        assertThat(after(2))
                .containsExactly(new AuditEntry(3, scene.wallMillis, ANN, "stream.recover", "'chat/1' onto node 'n2'"));
    }

    @Test
    void aFloodOfErasuresPushesOutOnlyErasures() {
        scene.ask(by(ANN, ticketed(new AdminRequest.SetGracePeriod(5))));
        List<AuditNote> notes = Collections.nCopies(250, erasure(3));
        int batches = AuditTable.CAPACITY / 250 + 2;
        for (int batch = 1; batch <= batches; batch++) {
            scene.ask(new NodeRequest.AddAuditNotes(1, 5, batch, notes));
        }

        List<AuditEntry> kept = after(0);
        assertThat(kept).hasSize(1 + AuditTable.CAPACITY);
        assertThat(kept.getFirst().action()).isEqualTo("settings.grace-period");
        assertThat(kept.get(1).number()).isEqualTo(502);
        assertThat(((RegistryReply.Audit) scene.ask(new AdminRequest.ListAudit(AdminRequest.ListAudit.LATEST, 2)))
                        .entries())
                .isEqualTo(kept.subList(kept.size() - 2, kept.size()));
    }

    /** Any earlier request may come again at any time, and the member may restart. */
    @Test
    void eachChangeIsRecordedOnceHoweverItIsRepeated() {
        for (long seed = 1; seed <= 40; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            long start = ((RegistryReply.Audit) scene.ask(new AdminRequest.ListAudit(0, 1))).lastNumber();
            List<RegistryRequest> sent = new ArrayList<>();
            List<String> expected = new ArrayList<>();
            for (int step = 1; step <= 60; step++) {
                if (random.nextInt(10) == 0) {
                    scene.registry = new Registry(scene.store);
                }
                if (!sent.isEmpty() && random.nextBoolean()) {
                    scene.ask(sent.get(random.nextInt(sent.size())));
                    continue;
                }
                Actor actor = new Actor("caller " + step, "");
                RegistryRequest request = switch (random.nextInt(3)) {
                    case 0 -> by(actor, ticketed(new AdminRequest.SetGracePeriod(step)));
                    case 1 ->
                        by(
                                actor,
                                new AdminRequest.CreateToken(
                                        "t", List.of(Grant.EVERYTHING), "%064d".formatted(seed * 100 + step)));
                    default ->
                        new NodeRequest.AddAuditNotes(
                                random.nextInt(1, 5),
                                seed,
                                step,
                                List.of(new AuditNote(1, actor, STREAM, 0, List.of(), true)));
                };
                scene.apply(List.of(request, request));
                sent.add(request);
                expected.add(actor.name());
            }

            assertThat(after(start))
                    .as("seed " + seed)
                    .extracting(entry -> entry.actor().name())
                    .isEqualTo(expected);
        }
    }

    /** A node that is killed before it has rewritten its file sends the batches of its earlier processes once more. */
    @Test
    void aBatchThatComesAgainAfterThoseOfALaterProcessIsRecordedOnce() {
        var ofFirst = new NodeRequest.AddAuditNotes(1, 5, 1, List.of(erasure(1)));
        var ofSecond = new NodeRequest.AddAuditNotes(1, 6, 1, List.of(erasure(2)));
        scene.apply(List.of(ofFirst, ofSecond));
        scene.registry = new Registry(scene.store);

        scene.apply(List.of(ofFirst, ofSecond, new NodeRequest.AddAuditNotes(1, 6, 2, List.of(erasure(3)))));

        assertThat(after(0)).hasSize(3);
    }

    @Test
    void aSplitBackupIsAsOldAsItsOldestPartAndNoneIsFromTheFuture() {
        report(100, 1, 1);
        report(300, 1, 2);
        assertThat(lastBackupMillis()).isEqualTo(100);

        report(200, 2, 2);
        report(150, 2, 2);
        scene.registry = new Registry(scene.store);
        assertThat(lastBackupMillis()).isEqualTo(200);

        report(Long.MAX_VALUE, 1, 1);
        assertThat(lastBackupMillis()).isEqualTo(scene.wallMillis);
    }

    private void report(long begunMillis, int part, int parts) {
        scene.ask(new AdminRequest.ReportBackup(new GoodBackup(GoodBackup.Kind.STREAMS, "", begunMillis), part, parts));
    }

    private long lastBackupMillis() {
        return ((RegistryReply.Backups) scene.ask(new AdminRequest.ListBackups()))
                .latest()
                .getFirst()
                .begunMillis();
    }

    private static AuditNote erasure(long position) {
        return new AuditNote(1, ANN, STREAM, 1, List.of(position), true);
    }

    private static AdminRequest by(Actor actor, AdminRequest change) {
        return new AdminRequest.Attributed(actor, change);
    }

    private AdminRequest ticketed(AdminRequest.Sequenced change) {
        var given = (RegistryReply.Ticketed) scene.ask(new AdminRequest.Ordered(Ticket.NONE, change));
        return new AdminRequest.Ordered(given.ticket(), change);
    }

    private List<AuditEntry> after(long number) {
        List<AuditEntry> entries = new ArrayList<>();
        while (entries.addAll(((RegistryReply.Audit) scene.ask(new AdminRequest.ListAudit(
                        entries.isEmpty() ? number : entries.getLast().number(), 1_000)))
                .entries())) {
            assertThat(entries.getLast().number()).isGreaterThan(number);
        }
        return entries;
    }
}
