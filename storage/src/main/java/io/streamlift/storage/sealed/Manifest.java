package io.streamlift.storage.sealed;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.table.RunListing;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.table.TableFiles;
import java.util.ArrayList;
import java.util.List;

/**
 * All that is durable of the store. It is stored as a snapshot, followed by the changes since.
 *
 * <pre>
 * snapshot   sequence 8, progress, each tree's runs and the table that its scrub has reached, each scrub's time 8
 * change     progress, each tree's runs in terms of those before, its scrub's table, and its scrub's time 8
 * </pre>
 *
 * The first release wrote only a snapshot, without the times.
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
                    .mapToLong(SortedRun::largestTableBytes)
                    .max()
                    .orElse(0);
        }

        private void write(WireWriter out) {
            out.list(newestFirst, RunListing::write);
            out.varint(scrub.checkedBelow());
        }

        private void writeChange(Runs before, WireWriter out) {
            RunListing.writeChange(before.newestFirst, newestFirst, out);
            out.varint(scrub.checkedBelow());
            out.fixed64(scrub.endedAtMillis());
        }
    }

    /** One tree while it is decoded. Only the tables that the last change leaves are taken up. */
    private static final class Listed {
        List<RunListing> runs;
        long checkedBelow;
        long endedAtMillis;

        Listed(WireReader in) {
            runs = in.list(RunListing::read);
            checkedBelow = in.varlong();
        }

        void change(WireReader in) {
            runs = RunListing.readChange(in, runs);
            checkedBelow = in.varlong();
            endedAtMillis = in.fixed64();
        }

        Runs claim(TableFiles files) {
            return new Runs(
                    runs.stream().map(run -> run.claim(files)).toList(),
                    new ScrubProgress(checkedBelow, endedAtMillis));
        }
    }

    static Manifest decode(byte[] bytes, TableFiles stateFiles, TableFiles historyFiles) {
        try {
            WireReader in = new WireReader(bytes);
            long sequence = in.fixed64();
            Progress progress = readProgress(in);
            Listed states = new Listed(in);
            Listed history = new Listed(in);
            if (in.hasMore()) {
                states.endedAtMillis = in.fixed64();
                history.endedAtMillis = in.fixed64();
            }
            for (; in.hasMore(); sequence++) {
                progress = readProgress(in);
                states.change(in);
                history.change(in);
            }
            return new Manifest(sequence, progress, states.claim(stateFiles), history.claim(historyFiles));
        } catch (MalformedException e) {
            throw new DamagedException("the store's manifest is malformed", e);
        }
    }

    /** As a snapshot. */
    byte[] encode() {
        WireWriter out = new WireWriter();
        out.fixed64(sequence);
        writeProgress(out);
        states.write(out);
        history.write(out);
        out.fixed64(states.scrub().endedAtMillis());
        out.fixed64(history.scrub().endedAtMillis());
        return out.toByteArray();
    }

    /** As what follows the manifest just before it. */
    byte[] encodeChange(Manifest before) {
        WireWriter out = new WireWriter();
        writeProgress(out);
        states.writeChange(before.states, out);
        history.writeChange(before.history, out);
        return out.toByteArray();
    }

    Runs of(Tree tree) {
        return tree == Tree.STATES ? states : history;
    }

    Manifest next(Tree tree, Runs runs) {
        return new Manifest(
                sequence + 1, progress, tree == Tree.STATES ? runs : states, tree == Tree.HISTORY ? runs : history);
    }

    private static Progress readProgress(WireReader in) {
        return new Progress(in.fixed64(), in.varlong(), in.varlong());
    }

    private void writeProgress(WireWriter out) {
        out.fixed64(progress.salt());
        out.varint(progress.replayFrom());
        out.varint(progress.journalEnd());
    }
}
