package io.streamlift.storage.table;

/** What a layer deletes of a stream's history in older layers: chunks that end up to one position, or above another. */
public record Cut(long upTo, long above) {
    public static final Cut NONE = new Cut(0, Long.MAX_VALUE);

    public boolean deletes(long end) {
        return end <= upTo || end > above;
    }

    public boolean deletesAll() {
        return above <= upTo;
    }

    public Cut and(Cut other) {
        return other.equals(NONE) ? this : new Cut(Math.max(upTo, other.upTo), Math.min(above, other.above));
    }

    /** With what an entry of one of the two kinds deletes. */
    public Cut and(Entry entry) {
        return and(entry.kind() == Kind.CUT_UP_TO ? new Cut(entry.end(), NONE.above) : new Cut(NONE.upTo, entry.end()));
    }

    public void writeTo(RunWriter out, byte[] name) {
        if (upTo != NONE.upTo) {
            out.add(name, Kind.CUT_UP_TO, true, upTo, 0);
        }
        if (above != NONE.above) {
            out.add(name, Kind.CUT_ABOVE, true, above, 0);
        }
    }
}
