package io.streamlift.storage.sealed;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.table.TableFiles;
import java.util.ArrayList;
import java.util.List;

/**
 * All that is durable of the store.
 *
 * @param sequence rises with each change
 */
record Manifest(long sequence, Progress progress, Runs states, Runs history) {
    /** One tree. */
    record Runs(List<SortedRun> newestFirst, ScrubProgress scrub) {
        static final Runs NONE = new Runs(List.of(), ScrubProgress.NONE);

        Runs {
            newestFirst =
                    newestFirst.stream().filter(run -> !run.tables().isEmpty()).toList();
        }

        Runs with(List<SortedRun> runs) {
            return new Runs(runs, scrub);
        }

        Runs under(List<Table> newest) {
            List<SortedRun> runs = new ArrayList<>(newestFirst);
            runs.addFirst(new SortedRun(newest));
            return with(runs);
        }

        long largestTableBytes() {
            return newestFirst.stream()
                    .flatMap(run -> run.tables().stream())
                    .mapToLong(table -> table.info().storedBytes())
                    .max()
                    .orElse(0);
        }

        private static Runs read(WireReader in, TableFiles files) {
            return new Runs(in.list(from -> SortedRun.read(from, files)), new ScrubProgress(in.varlong(), 0));
        }

        /** The first release wrote no time. */
        private Runs readScrubTime(WireReader in) {
            return in.hasMore() ? new Runs(newestFirst, new ScrubProgress(scrub.checkedBelow(), in.fixed64())) : this;
        }

        private void write(WireWriter out) {
            out.list(newestFirst, SortedRun::write);
            out.varint(scrub.checkedBelow());
        }
    }

    static Manifest decode(byte[] bytes, TableFiles stateFiles, TableFiles historyFiles) {
        try {
            WireReader in = new WireReader(bytes);
            long sequence = in.fixed64();
            var progress = new Progress(in.fixed64(), in.varlong(), in.varlong());
            Runs states = Runs.read(in, stateFiles);
            Runs history = Runs.read(in, historyFiles);
            return new Manifest(sequence, progress, states.readScrubTime(in), history.readScrubTime(in));
        } catch (MalformedException e) {
            throw new DamagedException("the store's manifest is malformed", e);
        }
    }

    byte[] encode() {
        WireWriter out = new WireWriter();
        out.fixed64(sequence);
        out.fixed64(progress.salt());
        out.varint(progress.replayFrom());
        out.varint(progress.journalEnd());
        states.write(out);
        history.write(out);
        out.fixed64(states.scrub().endedAtMillis());
        out.fixed64(history.scrub().endedAtMillis());
        return out.toByteArray();
    }

    Runs of(Tree tree) {
        return tree == Tree.STATES ? states : history;
    }

    Manifest next(Tree tree, Runs runs) {
        return new Manifest(
                sequence + 1, progress, tree == Tree.STATES ? runs : states, tree == Tree.HISTORY ? runs : history);
    }
}
