package io.streamlift.cli.wave;

import io.streamlift.cli.session.Durations;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveEstimate;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "wave",
        header = "Change the factor or the place of many streams, live.",
        description = "A wave copies each selected stream to its new nodes while it takes appends, then promotes them"
                + " into its quorum. It is kept by the registry and survives any failure. Where waves overlap, the"
                + " later one wins.")
public final class WaveCommand {
    static final class Goal {
        @Option(names = "--prefix", paramLabel = "TEXT", description = "Streams whose names begin with this.")
        String prefix = "";

        @Option(names = "--from", paramLabel = "NAME", description = "Streams from this name on.")
        @Nullable
        String from;

        @Option(names = "--before", paramLabel = "NAME", description = "Streams up to, and not including, this name.")
        @Nullable
        String before;

        @Option(names = "--on", paramLabel = "NODE", description = "Streams with this node in their quorum.")
        @Nullable
        String node;

        // Selects the whole cluster. Off, so that a forgotten selection moves nothing. Turn it on for a full upgrade.
        // Nothing was measured, and it has no journal entry.
        @Option(names = "--all", description = "Every stream.")
        boolean all;

        @Option(names = "--factor", required = true, paramLabel = "1-5", description = "How many copies to end with.")
        int factor;

        @Option(names = "--onto", split = ",", paramLabel = "NODE", description = "End up on these nodes only.")
        List<String> onto = new ArrayList<>();

        // Ends a wave sooner: one took 22 s instead of 72 to 78. Off, because the append p99 was then 252 ms instead
        // of 10 to 15. Turn it on when nobody is posting, or the copies are more urgent. See
        // journal/waves-under-load.md.
        @Option(names = "--unpaced", description = "Copy at full speed, however much appends suffer.")
        boolean unpaced;

        @Option(
                names = "--finish-in",
                paramLabel = "TIME",
                description = "Go fast enough to end within this, such as 90s or 10m, even if appends notice.")
        @Nullable
        String finishIn;

        // Keeps new streams at the factor that they had. Off, since a prefix that has been upgraded should stay so.
        // Turn it on to move streams for a while, or where new ones should start small. Nothing was measured. See
        // journal/default-factors.md.
        @Option(
                names = "--existing-only",
                description =
                        "Leave the factor of new streams as it is. Otherwise a wave by --prefix alone, or --all, sets it as it ends.")
        boolean existingOnly;

        WaveSpec spec(Cap cap) {
            Selection selection = new Selection(
                    prefix,
                    from == null ? null : StreamName.of(from),
                    before == null ? null : StreamName.of(before),
                    node);
            if (all != selection.equals(Selection.EVERYTHING)) {
                throw new IllegalArgumentException("select either --all, or by --prefix, --from, --before and --on");
            }
            return new WaveSpec(
                            selection,
                            factor,
                            onto,
                            cap.bytesPerSecond(),
                            !unpaced,
                            finishIn == null ? 0 : Durations.millis("--finish-in", finishIn))
                    .withExistingOnly(existingOnly);
        }
    }

    record DryRun(
            long selected,
            long toMove,
            long bytes,
            boolean bytesMeasured,
            Map<String, Long> copiesByNode,
            long seconds) {}

    /** What a dry run assumes of a node that has no cap: the design's target for one that also serves its load. */
    private static final long ASSUMED_BYTES_PER_SECOND = 50_000_000;

    private static final long ASSUMED_STREAMS_PER_SECOND = 3000;

    @Command(
            header = "Start a wave.",
            footer = {"%nExample:", "  streamlift wave start --prefix chat/ --factor 3 --watch --dir /tmp/c"})
    int start(
            @Mixin Goal goal,
            @Mixin Cap cap,
            // Shows a wave's size before it costs anything. Off, because the command is meant to start one. Turn it on
            // before a large wave. Nothing was measured, and it has no journal entry.
            @Option(names = "--dry-run", description = "Only say what would be moved, and where.") boolean dryRun,
            @Mixin Watch watch,
            @Mixin Target target,
            @Mixin Output output)
            throws InterruptedException {
        WaveSpec spec = goal.spec(cap);
        if (!dryRun) {
            return watch.show(target, new AdminRequest.StartWave(UUID.randomUUID(), spec), output);
        }
        try (Session session = target.connect()) {
            WaveEstimate estimate =
                    BlockingClient.await(session.client().admin().dryRun(spec));
            showDryRun(estimate, MeasuredCopies.bytes(estimate, spec, session.client()), spec, output);
        }
        return 0;
    }

    @Command(header = "Show a wave's progress, rate and time left, and what holds it up.")
    int status(@Parameters(paramLabel = "ID") long id, @Mixin Watch watch, @Mixin Target target, @Mixin Output output)
            throws InterruptedException {
        return watch.showStatus(target, id, output);
    }

    @Command(header = "List waves, oldest first.")
    void list(@Mixin Target target, @Mixin Output output) {
        List<WaveView> waves;
        try (Session session = target.connect()) {
            List<WaveStatus> listed = session.ask(new AdminRequest.ListWaves(), RegistryReply.Waves.class)
                    .waves();
            Map<Long, Long> moved = Watch.movedByWave(session);
            waves = listed.stream()
                    .map(wave -> WaveView.of(wave, moved.get(wave.id()), RegistryReply.WaveAppends.NONE))
                    .toList();
        }
        output.print(
                Map.of("waves", waves),
                Output.table(
                        "ID,KIND,STATE,STREAMS,FACTOR,SELECTED,UPGRADED,TIME",
                        waves,
                        wave -> List.of(
                                wave.id(),
                                wave.kind(),
                                wave.state(),
                                wave.selection(),
                                wave.factor() == 0 ? "same" : wave.factor(),
                                wave.selected() + (wave.counted() ? "" : " so far"),
                                wave.upgraded(),
                                Output.duration(Math.round(wave.seconds())))));
    }

    @Command(header = "Begin no more moves until resumed. Those under way finish.")
    int pause(@Parameters(paramLabel = "ID") long id, @Mixin Target target, @Mixin Output output)
            throws InterruptedException {
        return new Watch().show(target, new AdminRequest.PauseWave(id), output);
    }

    @Command(header = "Let a paused wave go on.")
    int resume(@Parameters(paramLabel = "ID") long id, @Mixin Watch watch, @Mixin Target target, @Mixin Output output)
            throws InterruptedException {
        return watch.show(target, new AdminRequest.ResumeWave(id), output);
    }

    @Command(
            header = "End a wave for good. Each stream stays as far as it got.",
            description = "The node of a drain takes streams again, even if the drain was done.")
    int cancel(@Parameters(paramLabel = "ID") long id, @Mixin Target target, @Mixin Output output)
            throws InterruptedException {
        return new Watch().show(target, new AdminRequest.CancelWave(id), output);
    }

    @Command(header = "Change the most that each node may copy for a wave.")
    int cap(
            @Parameters(paramLabel = "ID") long id,
            @Parameters(paramLabel = "MIB/S", description = "0 removes the cap.") double mibPerSecond,
            @Mixin Target target,
            @Mixin Output output)
            throws InterruptedException {
        return new Watch().show(target, new AdminRequest.SetWaveCap(id, Cap.toBytes(mibPerSecond)), output);
    }

    private static void showDryRun(WaveEstimate estimate, OptionalLong measured, WaveSpec spec, Output output) {
        long bytes = measured.orElse(estimate.bytes());
        // The node that gets the most copies finishes last.
        Collection<Long> copies = estimate.copiesByNode().values();
        long most = copies.stream().mapToLong(Long::longValue).max().orElse(0);
        double share = most
                / Math.max(1.0, copies.stream().mapToDouble(Long::doubleValue).sum());
        long rate = spec.capBytesPerSecond() > 0
                ? Math.min(spec.capBytesPerSecond(), ASSUMED_BYTES_PER_SECOND)
                : ASSUMED_BYTES_PER_SECOND;
        long seconds = (long) Math.ceil(Math.max(share * bytes / rate, (double) most / ASSUMED_STREAMS_PER_SECOND));
        output.print(
                new DryRun(
                        estimate.selected(),
                        estimate.toMove(),
                        bytes,
                        measured.isPresent(),
                        estimate.copiesByNode(),
                        seconds),
                String.format(
                        Locale.ROOT,
                        "%,d streams are selected, and %,d would move, copying about %s.%s%n"
                                + "That takes about %s if each node copies %s and %,d streams a second.%n%s",
                        estimate.selected(),
                        estimate.toMove(),
                        Output.bytes(bytes),
                        measured.isPresent()
                                ? ""
                                : " That was not measured. It takes each stream for an even share of its node's directory, journal included.",
                        Output.duration(seconds),
                        Output.bytes(rate),
                        ASSUMED_STREAMS_PER_SECOND,
                        Output.table(
                                "NODE,NEW COPIES",
                                List.copyOf(estimate.copiesByNode().entrySet()),
                                node -> List.of(node.getKey(), node.getValue()))));
    }
}
