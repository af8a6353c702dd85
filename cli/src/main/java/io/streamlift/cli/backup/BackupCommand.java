package io.streamlift.cli.backup;

import io.streamlift.backup.Backup;
import io.streamlift.backup.Restore;
import io.streamlift.backup.SettingsRestore;
import io.streamlift.backup.Verification;
import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.Part;
import io.streamlift.backup.run.Progress;
import io.streamlift.cli.session.Output;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        header = "Back streams up while they serve, or check, restore or prune a backup.",
        subcommands = {
            BackupCommand.Create.class,
            BackupCommand.Verify.class,
            BackupCommand.RestoreCommand.class,
            PruneCommand.class,
            SalvageCommand.class
        })
public final class BackupCommand {
    /** Gives a command the options that choose among a backup's parts and generations. */
    static final class Choice {
        @Mixin
        Location location;

        @Option(
                names = "--part",
                paramLabel = "K/N",
                description = "Only this part of a backup that was split. Default: every part, and all must be there.")
        @Nullable
        String part;

        @Option(
                names = "--generation",
                paramLabel = "N",
                description = "The backup as that run left it. Default: the last run that finished.")
        int generation;

        /** Says which they are, since the last run may not have finished. */
        List<Generation> generations(BackupDirectory directory, Output output, Progress progress) {
            List<Generation> chosen =
                    directory.finished(part == null ? null : Part.parse(part), generation, progress::failed);
            for (Generation each : chosen) {

                Generation last = directory.generations(each.part()).getLast();
                String contents = each.soundManifest()
                        .map(manifest -> String.format(
                                Locale.ROOT,
                                "%,d streams, as of %s",
                                manifest.streams(),
                                Instant.ofEpochMilli(manifest.begunMillis())))
                        .orElse("a damaged manifest");
                output.warn("Generation " + each.number() + " of part " + each.part() + " has " + contents + "."
                        + (last.isFinished()
                                ? ""
                                : " Generation " + last.number() + " is unfinished, and is not used."));
            }
            return chosen;
        }
    }

    @Command(
            name = "create",
            header = "Save streams to a directory or a bucket.",
            description =
                    "It saves every event that was acknowledged before it began, with each stream's factor, retention and metadata, and the cluster's tokens, settings and defaults. Each run adds a generation, and copies only what the backup lacks, so after an interruption run it again. Exits 1 if any stream could not be read.",
            footer = {
                "%nExamples:",
                "  streamlift backup create /backups/chat --prefix chat/ --dir /tmp/c",
                "  streamlift backup create s3://bucket/all --s3-endpoint URL --s3-credentials FILE --dir /tmp/c"
            })
    static final class Create implements Callable<Integer> {
        @Mixin
        Location location;

        @Option(
                names = "--prefix",
                paramLabel = "TEXT",
                description = "Streams whose names begin with this. Default: all.")
        String prefix = "";

        @Option(
                names = "--part",
                paramLabel = "K/N",
                description = "This machine's share, if N machines make the backup. Default: 1/1.")
        String part = "1/1";

        // Lets earlier generations be deleted, with the deleted events that they hold. Off, because it copies
        // everything again. Turn it on now and then, and after a check has found damage. See journal/backup.md.
        @Option(names = "--full", description = "Copy everything again, so that earlier generations can be deleted.")
        boolean full;

        @Mixin
        Bulk bulk;

        @Mixin
        Output output;

        @Override
        public Integer call() {
            Part share = Part.parse(part);
            try (BackupDirectory directory = location.open(output);
                    ProgressReport report = new ProgressReport(output)) {
                bulk.run((client, pacer) -> {
                    Generation written =
                            new Backup(client, pacer, report.progress()).create(directory, prefix, share, full);
                    output.warn("Generation " + written.number() + " of part " + share + " is finished.");
                });
                return report.finish("Saved");
            }
        }
    }

    @Command(
            name = "verify",
            header = "Check every byte that a restore would read.",
            description = "It needs no cluster. Exits 1 if the backup is damaged, or lacks a part or a stream.")
    static final class Verify implements Callable<Integer> {
        @Mixin
        Choice choice;

        @Mixin
        Output output;

        @Override
        public Integer call() {
            try (BackupDirectory directory = choice.location.open(output);
                    ProgressReport report = new ProgressReport(output)) {
                for (Generation generation : choice.generations(directory, output, report.progress())) {
                    long failedBefore = report.progress().counts().failed();
                    int oldest = Verification.run(generation, report.progress());
                    output.warn("Part " + generation.part()
                            + (report.progress().counts().failed() > failedBefore
                                    ? " is not whole, so keep every generation: an earlier one may have the last copy of what it lacks."
                                    : " needs the generations from " + oldest + " to " + generation.number() + "."));
                }
                return report.finish("Verified");
            }
        }
    }

    @Command(
            name = "restore",
            header = "Create the streams of a backup in a cluster.",
            description =
                    "Events keep their positions, ids and times. Another cluster also gets the tokens, settings and defaults that it lacks. A stream that exists with another history is named and left as it is, and the command then exits 1. After an interruption run it again.",
            footer = {
                "%nExample:",
                "  streamlift backup restore /backups/chat --prefix chat/ --as restored/ --dir /tmp/c"
            })
    static final class RestoreCommand implements Callable<Integer> {
        @Mixin
        Choice choice;

        @Option(
                names = "--prefix",
                paramLabel = "TEXT",
                description = "Streams whose names begin with this. Default: all.")
        String prefix = "";

        @Option(names = "--as", paramLabel = "TEXT", description = "Put this in the place of that prefix.")
        @Nullable
        String newPrefix;

        @Option(
                names = "--factor",
                paramLabel = "1-5",
                description = "How many copies each gets. Default: as many as it had.")
        int factor;

        // Keeps the old tokens and settings out of a cluster. Off, because after a disaster the applications' tokens
        // should work again. Turn it on for a copy that they must not open. Nothing was measured. See journal/backups-
        // in-buckets.md.
        @Option(names = "--streams-only", description = "Leave out the backup's tokens, settings and defaults.")
        boolean streamsOnly;

        // Brings back tokens and settings without reading any event. Off, because a restore is meant to bring the
        // streams. Turn it on after a salvage has brought those. Nothing was measured. See journal/backups-in-
        // buckets.md.
        @Option(names = "--settings-only", description = "Restore only those, as after a salvage, which lacks them.")
        boolean settingsOnly;

        @Mixin
        Bulk bulk;

        @Mixin
        Output output;

        @Override
        public Integer call() {
            if (settingsOnly && (streamsOnly || newPrefix != null)) {
                throw new IllegalArgumentException("--settings-only goes with neither --streams-only nor --as");
            }
            Restore.Options options =
                    new Restore.Options(prefix, Objects.requireNonNullElse(newPrefix, prefix), factor);
            try (BackupDirectory directory = choice.location.open(output);
                    ProgressReport report = new ProgressReport(output)) {
                List<Generation> generations = choice.generations(directory, output, report.progress());
                bulk.run((client, pacer) -> {
                    Restore.requireNoStandby(client);
                    Restore restore = new Restore(client, options, pacer, report.progress());
                    if (!settingsOnly) {
                        restore.run(generations);
                    }
                    // Last, so that no application's token works before the streams are there.
                    if (!streamsOnly && options.newPrefix().equals(prefix)) {
                        boolean applied = new SettingsRestore(client, report.progress()).run(generations, prefix);
                        if (settingsOnly && !applied) {
                            throw new IllegalArgumentException(
                                    "the backup has no tokens, settings or defaults, or is of this very cluster");
                        }
                    }
                    if (restore.needsSubscribersReset()) {
                        output.warn(
                                "Positions beyond the backup's end will be used again. Move each subscriber back to that end, or to 0 if the backup lacks its stream, and then run `streamlift stream confirm-reset --all`. Until then a tail that resumes from a later position is told \"lost\", also on a new stream. If a stream has failed here, run this again first: a stream whose restore has not finished takes no appends and no reset.");
                    }
                });
                Progress.Counts counts = report.progress().counts();
                if (!settingsOnly
                        && !prefix.isEmpty()
                        && choice.part == null
                        && counts.streams() + counts.failed() == 0) {
                    throw new IllegalArgumentException("the backup has no stream that begins with '" + prefix + "'");
                }
                return report.finish("Restored");
            }
        }
    }
}
