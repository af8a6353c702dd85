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
    /**
     * One tree.
     *
     * @param scrubbedBelow the present scrub has checked the tables with lower numbers
     */
    record Runs(List<SortedRun> newestFirst, long scrubbedBelow) {
        static final Runs NONE = new Runs(List.of(), 0);

        Runs {
            newestFirst =
                    newestFirst.stream().filter(run -> !run.tables().isEmpty()).toList();
        }

        Runs with(List<SortedRun> runs) {
            return new Runs(runs, scrubbedBelow);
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
            return new Runs(in.list(from -> SortedRun.read(from, files)), in.varlong());
        }

        private void write(WireWriter out) {
            out.list(newestFirst, SortedRun::write);
            out.varint(scrubbedBelow);
        }
    }

    static Manifest decode(byte[] bytes, TableFiles stateFiles, TableFiles historyFiles) {
        try {
            WireReader in = new WireReader(bytes);
            return new Manifest(
                    in.fixed64(),
                    new Progress(in.fixed64(), in.varlong(), in.varlong()),
                    Runs.read(in, stateFiles),
                    Runs.read(in, historyFiles));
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
