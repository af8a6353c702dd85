package io.streamlift.protocol.client;

import io.streamlift.protocol.access.LeaseVoters;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.cluster.ViewChange;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.stream.AgeMark;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.TimeRange;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/** One response as bytes. */
final class ResponseCodec {
    private static final int APPENDED = 1;
    private static final int WRONG_POSITION = 2;
    private static final int PAGE = 3;
    private static final int PAGE_WITH_BOUNDS = 124;
    private static final int SUBSCRIBED = 4;
    private static final int SUBSCRIBED_AFTER = 125;
    private static final int DELIVERY = 5;
    private static final int REDIRECT = 6;
    private static final int FAILURE = 7;
    private static final int INSPECTED = 8;
    private static final int PONG = 9;
    private static final int VIEW = 10;
    private static final int ADMINISTERED = 11;
    private static final int RETAINED = 12;
    private static final int WINDOW = 13;
    private static final int DEFERRED = 14;
    private static final int COPY_PART = 15;
    private static final int CLOCK = 16;
    private static final int COPY_PART_WITH_NOTES = 20;
    private static final int HELD_EVENTS = 22;
    private static final int TOKENS_SYNCED = 32;
    private static final int VIEW_CHANGED = 36;
    private static final int SURVEYED = 44;
    private static final int TIMES = 48;
    private static final int WIPED = 63;
    private static final int VERSION = 64;
    private static final int COLLECTED = 70;
    private static final int FORWARDED = 80;
    private static final int FEED_LAG = 108;
    private static final int AGE_READING = 109;

    /** A window has flags in place of an id. Clients that know none read past them, whereas a new field would stop them. */
    private static final int DEMOTED = 1;

    private static final ErrorCode[] CODES = ErrorCode.values();

    private ResponseCodec() {}

    static void write(Response response, WireWriter out) {
        if (response instanceof Response.Appended appended) {
            writeHead(APPENDED, response, out);
            out.varint(appended.firstPosition());
            out.varint(appended.nextPosition());
        } else if (response instanceof Response.Delivery delivery) {
            writeHead(DELIVERY, response, out);
            out.varint(delivery.firstPosition());
            delivery.events().write(out);
        } else if (response instanceof Response.Page page) {
            Response.Bounds bounds = page.bounds();
            writeHead(bounds == null ? PAGE : PAGE_WITH_BOUNDS, response, out);
            // An empty page has no first position, so whatever stands there must not stop it from being sent.
            out.varint(page.events().count() == 0 ? Math.max(0, page.firstPosition()) : page.firstPosition());
            page.events().write(out);
            if (bounds != null) {
                out.varint(bounds.firstKept());
                out.varint(bounds.end());
            }
        } else if (response instanceof Response.WrongPosition wrong) {
            writeHead(WRONG_POSITION, response, out);
            out.varint(wrong.nextPosition());
        } else if (response instanceof Response.Subscribed subscribed) {
            LastEvent before = subscribed.before();
            writeHead(before == null ? SUBSCRIBED : SUBSCRIBED_AFTER, response, out);
            out.varint(subscribed.from());
            writeWithTruncation(subscribed.record(), out);
            out.varint(subscribed.end());
            if (before != null) {
                before.write(out);
            }
        } else if (response instanceof Response.Redirect redirect) {
            writeHead(REDIRECT, response, out);
            redirect.record().write(out);
            out.varint(redirect.leader());
            out.bool(redirect.maybeStored());
            Response.Retained made = redirect.made();
            out.bool(made != null);
            if (made != null) {
                out.varint(made.id());
                writeWithTruncation(made.record(), out);
                out.varint(made.firstPosition());
                out.varint(made.nextPosition());
                out.bool(made.made());
            }
        } else if (response instanceof Response.Failure failure) {
            writeHead(FAILURE, response, out);
            out.u8(failure.code().ordinal());
            out.string(failure.message());
        } else if (response instanceof Response.Inspected inspected) {
            writeHead(INSPECTED, response, out);
            inspected.record().write(out);
            out.bool(inspected.leading());
            out.varint(inspected.committedEnd());
            out.varint(inspected.end());
            out.bytes(inspected.rank());
            inspected.waitsFor().write(out);
            out.string(inspected.setback());
            out.varint(inspected.boot());
            out.bool(false); // Clients of the first release read a flag here.
            out.bool(inspected.lacksWitnesses());
            out.bool(inspected.takesAppends());
        } else if (response instanceof Response.CopyPart part) {
            writeHead(part.notes().length == 0 ? COPY_PART : COPY_PART_WITH_NOTES, response, out);
            out.varint(part.boot());
            out.varint(part.viewVersion());
            out.varint(part.epoch());
            out.varint(part.floor());
            out.bytes(part.last());
            out.bytes(part.committed());
            out.bytes(part.reached());
            part.events().write(out);
            if (part.notes().length > 0) {
                out.bytes(part.notes());
            }
        } else if (response instanceof Response.Wiped wiped) {
            writeHead(WIPED, response, out);
            out.varint(wiped.ageMillis());
            out.varint(wiped.withinMillis());
            out.string(wiped.progress());
            out.varint(wiped.savedCopies());
            out.varint(wiped.setAside());
        } else if (response instanceof Response.Version version) {
            writeHead(VERSION, response, out);
            out.varint(version.cluster());
        } else if (response instanceof Response.Forwarded forwarded) {
            writeHead(FORWARDED, response, out);
            out.varint(forwarded.status());
            out.list(forwarded.headers(), (text, to) -> to.string(text));
            out.bytes(forwarded.json());
        } else if (response instanceof Response.Collected collected) {
            writeHead(COLLECTED, response, out);
            out.list(collected.offers(), Notice.Offer::write);
        } else if (response instanceof Response.FeedLag lag) {
            writeHead(FEED_LAG, response, out);
            out.varint(lag.viewVersion());
            out.varint(lag.offeredMillis());
            out.varint(lag.droppedMillis());
            out.varint(lag.auditedMillis());
        } else if (response instanceof Response.AgeReading reading) {
            writeHead(AGE_READING, response, out);
            out.varint(reading.boot());
            out.fixed64(reading.readingMillis());
        } else if (response instanceof Response.HeldEvents held) {
            writeHead(HELD_EVENTS, response, out);
            out.bytes(held.runs());
        } else if (response instanceof Response.Retained retained) {
            writeHead(RETAINED, response, out);
            writeWithTruncation(retained.record(), out);
            out.varint(retained.firstPosition());
            out.varint(retained.nextPosition());
            out.bool(retained.made());
        } else if (response instanceof Response.Surveyed surveyed) {
            writeHead(SURVEYED, response, out);
            surveyed.record().write(out);
            out.varint(surveyed.firstPosition());
            out.varint(surveyed.nextPosition());
            out.varint(surveyed.bytes());
            out.list(surveyed.ages(), AgeMark::write);
            surveyed.goneIds().write(out);
        } else if (response instanceof Response.Times times) {
            writeHead(TIMES, response, out);
            out.varint(times.nextPosition());
            out.varint(times.recoveryEpoch());
            out.list(times.ranges(), TimeRange::write);
        } else if (response instanceof Response.Window window) {
            out.u8(WINDOW);
            out.varint(window.demoted() ? DEMOTED : 0);
            out.varint(window.requests());
            out.varint(window.subscriptions());
            out.bool(window.slow());
        } else if (response instanceof Response.Deferred deferred) {
            writeHead(DEFERRED, response, out);
            out.bool(deferred.untilNeeded());
        } else if (response instanceof Response.Pong pong) {
            writeHead(PONG, response, out);
            out.varint(pong.viewVersion());
        } else if (response instanceof Response.TokensSynced synced) {
            writeHead(TOKENS_SYNCED, response, out);
            out.varint(synced.version());
            out.list(synced.tokens(), TokenInfo::write);
            synced.voters().write(out);
            out.bytes(synced.ages());
        } else if (response instanceof Response.Clock clock) {
            writeHead(CLOCK, response, out);
            out.varint(clock.nodeMillis());
        } else if (response instanceof Response.ViewChanged changed) {
            writeHead(VIEW_CHANGED, response, out);
            changed.change().write(out);
        } else if (response instanceof Response.View view) {
            writeHead(VIEW, response, out);
            view.view().write(out);
        } else {
            writeHead(ADMINISTERED, response, out);
            RegistryCodec.writeReply(((Response.Administered) response).reply(), out);
        }
    }

    static Response read(WireReader in) {
        int kind = in.u8();
        long id = in.varlong();
        return switch (kind) {
            case APPENDED -> new Response.Appended(id, in.varlong(), in.varlong());
            case WRONG_POSITION -> new Response.WrongPosition(id, in.varlong());
            case PAGE -> new Response.Page(id, in.varlong(), EventBlock.read(in));
            case PAGE_WITH_BOUNDS ->
                new Response.Page(
                        id, in.varlong(), EventBlock.read(in), new Response.Bounds(in.varlong(), in.varlong()));
            case SUBSCRIBED -> new Response.Subscribed(id, in.varlong(), StreamRecord.read(in), in.varlong());
            case SUBSCRIBED_AFTER ->
                new Response.Subscribed(id, in.varlong(), StreamRecord.read(in), in.varlong(), LastEvent.read(in));
            case DELIVERY -> new Response.Delivery(id, in.varlong(), EventBlock.read(in));
            case REDIRECT ->
                new Response.Redirect(
                        id,
                        StreamRecord.read(in),
                        in.varint(),
                        in.bool(),
                        in.bool()
                                ? new Response.Retained(
                                        in.varlong(), StreamRecord.read(in), in.varlong(), in.varlong(), in.bool())
                                : null);
            case FAILURE -> new Response.Failure(id, in.oneOf(CODES), in.string());
            case INSPECTED -> readInspected(id, in);
            case COPY_PART, COPY_PART_WITH_NOTES ->
                new Response.CopyPart(
                        id,
                        in.varint(),
                        in.varlong(),
                        in.varint(),
                        in.varlong(),
                        in.bytes(),
                        in.bytes(),
                        in.bytes(),
                        EventBlock.read(in),
                        kind == COPY_PART ? new byte[0] : in.bytes());
            case WIPED -> new Response.Wiped(id, in.varlong(), in.varlong(), in.string(), in.varint(), in.varint());
            case VERSION -> new Response.Version(id, in.varint());
            case COLLECTED -> new Response.Collected(id, in.list(Notice.Offer::read));
            case FEED_LAG -> new Response.FeedLag(id, in.varlong(), in.varlong(), in.varlong(), in.varlong());
            case AGE_READING -> new Response.AgeReading(id, in.varint(), in.fixed64());
            case FORWARDED -> new Response.Forwarded(id, in.varint(), in.list(WireReader::string), in.bytes());
            case HELD_EVENTS -> new Response.HeldEvents(id, in.bytes());
            case RETAINED -> new Response.Retained(id, StreamRecord.read(in), in.varlong(), in.varlong(), in.bool());
            case SURVEYED ->
                new Response.Surveyed(
                        id,
                        StreamRecord.read(in),
                        in.varlong(),
                        in.varlong(),
                        in.varlong(),
                        in.list(AgeMark::read),
                        GoneIds.read(in));
            case TIMES -> new Response.Times(id, in.varlong(), in.varint(), in.list(TimeRange::read));
            case WINDOW -> new Response.Window(in.varint(), in.varint(), in.bool(), (id & DEMOTED) != 0);
            case DEFERRED -> new Response.Deferred(id, in.bool());
            case TOKENS_SYNCED ->
                new Response.TokensSynced(id, in.varlong(), in.list(TokenInfo::read), LeaseVoters.read(in), in.bytes());
            case PONG -> new Response.Pong(id, in.varlong());
            case CLOCK -> new Response.Clock(in.varlong());
            case VIEW_CHANGED -> new Response.ViewChanged(id, ViewChange.read(in));
            case VIEW -> new Response.View(id, ClusterView.read(in));
            case ADMINISTERED -> new Response.Administered(id, RegistryCodec.readReply(in));
            default -> throw new MalformedException("unknown kind of response " + kind);
        };
    }

    private static Response readInspected(long id, WireReader in) {
        StreamRecord record = StreamRecord.read(in);
        boolean leading = in.bool();
        long committedEnd = in.varlong();
        long end = in.varlong();
        byte[] rank = in.bytes();
        NodeList waitsFor = NodeList.read(in);
        String setback = in.string();
        int boot = in.varint();
        in.bool();
        return new Response.Inspected(
                id, record, leading, committedEnd, end, rank, waitsFor, setback, boot, in.bool(), in.bool());
    }

    /**
     * A client from before the fifth release reads one position of a retention. In these answers it takes that for a truncation, which it
     * announces or orders again, so it is given the one that was ordered.
     */
    private static void writeWithTruncation(StreamRecord record, WireWriter out) {
        Retention kept = record.retention();
        if (kept.hasTwoPositions() && out.readerRelease() < ClusterVersion.FIFTH) {
            var ordered = new Retention(kept.truncatedBelow(), kept.maxAgeMillis(), kept.maxCount(), kept.deleted());
            new StreamRecord(record.epoch(), record.quorum(), record.next(), ordered, record.recovery()).write(out);
        } else {
            record.write(out);
        }
    }

    private static void writeHead(int kind, Response response, WireWriter out) {
        out.u8(kind);
        out.varint(response.id());
    }
}
