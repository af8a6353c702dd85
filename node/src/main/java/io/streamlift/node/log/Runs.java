package io.streamlift.node.log;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.storage.Chunk;
import java.util.ArrayList;
import java.util.List;

/** Reshapes consecutive runs. */
public final class Runs {
    private Runs() {}

    /** Those of these committed runs that have events, as storage takes them. */
    public static List<Chunk> toChunks(List<Run> runs) {
        List<Chunk> chunks = new ArrayList<>(runs.size());
        for (Run run : runs) {
            if (run.events().count() > 0) {
                chunks.add(run.toChunk());
            }
        }
        return chunks;
    }

    /** Joins neighbours among committed runs for as long as they stay within {@link Run#MERGED_BYTES}. */
    static List<Run> merge(List<Run> runs) {
        List<Run> merged = new ArrayList<>(1);
        int start = 0;
        while (start < runs.size()) {
            int size = runs.get(start).events().sizeBytes();
            int end = start + 1;
            while (end < runs.size() && size + runs.get(end).events().sizeBytes() <= Run.MERGED_BYTES) {
                size += runs.get(end++).events().sizeBytes();
            }
            merged.add(join(runs.subList(start, end)));
            start = end;
        }
        return merged;
    }

    /**
     * Joins the first of these committed runs with as many of the next as stay within {@code maxBytes}. The ballot changes only
     * within the first {@link Run#MERGED_BYTES}, where no log cuts a run. So a log that takes the result has only true points.
     */
    public static Run joinFirst(List<Run> runs, int maxBytes) {
        int size = runs.getFirst().events().sizeBytes();
        int end = 1;
        for (; end < runs.size(); end++) {
            Run next = runs.get(end);
            size += next.events().sizeBytes();
            boolean keepsBallot = next.ballot().equals(runs.get(end - 1).ballot());
            if (size > (keepsBallot ? maxBytes : Math.min(maxBytes, Run.MERGED_BYTES))) {
                break;
            }
        }
        return join(runs.subList(0, end));
    }

    private static Run join(List<Run> runs) {
        if (runs.size() == 1) {
            return runs.get(0);
        }
        List<EventBlock> blocks = new ArrayList<>(runs.size());
        for (Run run : runs) {
            if (run.events().count() > 0) {
                blocks.add(run.events());
            }
        }
        return new Run(runs.getLast().ballot(), runs.get(0).firstPosition(), EventBlock.concat(blocks));
    }
}
