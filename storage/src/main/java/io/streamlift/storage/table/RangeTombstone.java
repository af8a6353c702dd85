package io.streamlift.storage.table;

/** What a layer deletes of a stream's history in older layers: the events below one position, and the chunks that end above another. */
public record RangeTombstone(long upTo, long above) {
    public static final RangeTombstone NONE = new RangeTombstone(0, Long.MAX_VALUE);

    public boolean deletes(long end) {
        return end <= upTo || end > above;
    }

    /** Whether it deletes some of the entry's events and leaves the rest. */
    public boolean straddledBy(Entry entry) {
        return entry.first() < upTo && !deletes(entry.end());
    }

    public boolean deletesAll() {
        return above <= upTo;
    }

    public RangeTombstone and(RangeTombstone other) {
        return other.equals(NONE) ? this : new RangeTombstone(Math.max(upTo, other.upTo), Math.min(above, other.above));
    }

    /** With what an entry of one of the two kinds deletes. */
    public RangeTombstone and(Entry entry) {
        return and(
                entry.kind() == Kind.CUT_UP_TO
                        ? new RangeTombstone(entry.end(), NONE.above)
                        : new RangeTombstone(NONE.upTo, entry.end()));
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
