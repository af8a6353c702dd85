package io.streamlift.registry.wire;

/**
 * How far a Raft log goes, in the order by which elections rank logs.
 *
 * @param term the term of its last entry, or 0
 * @param length how many entries it has ever had
 */
public record LogEnd(long term, long length) implements Comparable<LogEnd> {
    public static final LogEnd EMPTY = new LogEnd(0, 0);

    public boolean reaches(LogEnd other) {
        return compareTo(other) >= 0;
    }

    @Override
    public int compareTo(LogEnd other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(length, other.length);
    }
}
