package io.streamlift.feed.core;

import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** The events of a partition. Each is a format byte and some notices. */
public final class NoticeEvents {
    private static final String TYPE = "notices";
    private static final int FORMAT = 1;

    /** A worker holds a whole event of each partition. */
    static final int FULL_BYTES = 32 << 10;

    private NoticeEvents() {}

    static EventBlock encode(List<Notice> notices, Driver driver) {
        List<Event> events = new ArrayList<>();
        WireWriter out = new WireWriter();
        for (int i = 0; i < notices.size(); i++) {
            if (out.size() == 0) {
                out.u8(FORMAT);
            }
            notices.get(i).write(out);
            if (out.size() >= FULL_BYTES || i == notices.size() - 1) {
                events.add(driver.event(TYPE, out.toByteArray()));
                out.clear();
            }
        }
        return EventBlock.of(events);
    }

    /** Throws {@link MalformedException} unless a collector wrote the event. */
    public static List<Notice> decode(Event event) {
        WireReader in = open(event);
        List<Notice> notices = new ArrayList<>();
        while (in.hasMore()) {
            notices.add(Notice.read(in));
        }
        return notices;
    }

    /** A reader that stands at the first notice. It throws as {@link #decode} does. */
    static WireReader open(Event event) {
        WireReader in = new WireReader(event.data());
        if (!event.type().equals(TYPE) || in.u8() != FORMAT) {
            throw new MalformedException("an event that holds no notices of a known format");
        }
        return in;
    }
}
