package io.streamlift.cli.backup;

import io.streamlift.backup.Prune;
import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.Part;
import io.streamlift.cli.session.Output;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "prune",
        header = "Delete the generations that the last one does not need.",
        description =
                "It first verifies the last generation, and deletes nothing if that is damaged, lacks a stream or is unfinished. A generation usually needs all since the last 'create --full'. It needs no cluster.")
final class PruneCommand implements Callable<Integer> {
    @Mixin
    Location location;

    @Option(
            names = "--part",
            paramLabel = "K/N",
            description = "Only this part of a backup that was split. Default: every part.")
    @Nullable
    String part;

    @Option(
            names = "--keep",
            paramLabel = "N",
            description = "Keep the last N finished generations, and all that they need. Default: 1.")
    int keep = 1;

    // Shows what would go before it is gone for good. Off, because it frees no space. Turn it on before the first
    // prune, or with a new --keep. Nothing was measured. See journal/backups-in-buckets.md.
    @Option(names = "--dry-run", description = "Say what would be deleted, and delete nothing.")
    boolean dryRun;

    // Off, because the events are then gone for good. Turn it on once you have restored those that you want.
    // Nothing was measured. See journal/bugs/prune-deletes-events-that-a-recovery-gave-up.md.
    @Option(
            names = "--accept-data-loss",
            description = "Also delete the last copy of events that a forced recovery has given up.")
    boolean acceptsDataLoss;

    @Mixin
    Output output;

    record Pruned(String part, int generation) {}

    record Result(List<Pruned> generations, boolean deleted) {}

    @Override
    public Integer call() {
        if (keep < 1) {
            throw new IllegalArgumentException("--keep must be at least 1");
        }
        try (BackupDirectory directory = location.open(output)) {
            List<Generation> unneeded = unneededIn(directory);
            if (!dryRun) {
                unneeded.forEach(Generation::delete);
            }
            List<Pruned> pruned = unneeded.reversed().stream()
                    .map(each -> new Pruned(each.part().toString(), each.number()))
                    .toList();
            output.print(new Result(pruned, !dryRun), inWords(pruned));
            return 0;
        }
    }

    private List<Generation> unneededIn(BackupDirectory directory) {
        try (ProgressReport report = new ProgressReport(output)) {
            return directory.finished(part == null ? null : Part.parse(part), 0, output::warn).stream()
                    .flatMap(last -> unneededBy(last, report).stream())
                    .toList();
        }
    }

    private List<Generation> unneededBy(Generation last, ProgressReport report) {
        List<Generation> unneeded = Prune.unneeded(last, keep, report.progress());
        if (!acceptsDataLoss) {
            Prune.requireNoLastCopies(last, unneeded);
        }
        return unneeded;
    }

    private String inWords(List<Pruned> pruned) {
        if (pruned.isEmpty()) {
            return "Every generation is still needed. After 'backup create --full' the earlier ones are not.";
        }
        return pruned.stream()
                .map(each -> (dryRun ? "Would delete" : "Deleted") + " generation " + each.generation + " of part "
                        + each.part + ".")
                .collect(Collectors.joining("\n"));
    }
}
