package io.streamlift.protocol.client;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request.Retain.Intent;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.mirror.SourceOutages;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RequestLimits;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** One request as bytes. All of a request is read before any of it is judged, so that a bad one can be skipped. */
final class RequestCodec {
    private static final int APPEND = 1;
    private static final int READ = 2;
    private static final int SUBSCRIBE = 3;
    private static final int CREDIT = 4;
    private static final int UNSUBSCRIBE = 5;
    private static final int INSPECT = 6;
    private static final int PING = 7;
    private static final int FETCH_VIEW = 8;
    private static final int ADMINISTER = 9;
    private static final int RESTORE = 10;
    private static final int RETAIN = 11;
    private static final int READ_COPY = 12;
    private static final int DEADLINE = 13;
    private static final int RESTORE_WITH_NOTES = 20;
    private static final int READ_COPY_WITH_NOTES = 21;
    private static final int READ_HELD_EVENTS = 22;
    private static final int RETAIN_EXCLUSIVE = 28;
    private static final int RETAIN_WITH_METADATA = 29;
    private static final int IMPORT = 34;
    private static final int SYNC_TOKENS = 32;
    private static final int FETCH_VIEW_SINCE = 36;
    private static final int IMPORT_WITH_BIRTHS = 37;

    /** An append or an import with marked events. A node of an earlier release would store those without their marks, so it must not read this. */
    private static final int MARKED = 62;

    /** As {@link #MARKED}, with the epoch that the import is meant for. */
    private static final int IMPORT_IN_EPOCH = 38;

    private static final int ASK_WIPED = 63;
    private static final int ASK_VERSION = 64;
    private static final int COLLECT = 70;
    private static final int FORWARD = 80;
    private static final int ASK_FEED_LAG = 108;
    private static final int ALLOW_EXPIRY = 109;

    private static final int INSIST = 1;
    private static final int HAS_POSITION = 2;
    private static final int BACKWARD = 4;

    /** Only a subscription has this one. */
    private static final int WANTS_EVENT_BEFORE = 32;

    private static final int NO_CREATE = 8;
    private static final int LAZY = 16;
    private static final int HAS_LAST_EVENT = 128;
    private static final int HAS_USER = 64;

    /** Only a change of retention has these four. */
    private static final int KEEPS_LIMITS = 64;

    private static final int SETS_LIMITS = 128;
    private static final int ASKS_FOR_TIMES = 16;
    private static final int ASKS_FOR_GONE_IDS = 8;

    /** Only a read has this, and only a subscription is lazy. */
    private static final int WANTS_BOUNDS = LAZY;

    /** Only a subscription has this, and only a read is backward. */
    private static final int HAS_SEEN_EPOCH = BACKWARD;

    /** A request was read to its end, and breaks a rule. */
    static final class Rejection extends RuntimeException {
        private final long id;
        private final ErrorCode code;

        Rejection(long id, ErrorCode code, @Nullable String reason) {
            super(reason, null, false, false);
            this.id = id;
            this.code = code;
        }

        Response.Failure answer() {
            return new Response.Failure(id, code, String.valueOf(getMessage()));
        }
    }

    private RequestCodec() {}

    static void write(Request request, WireWriter out) {
        if (request instanceof Request.Append append) {
            int kind = kindOf(append);
            writeRouted(kind, append, 0, append.expected(), out);
            append.events().write(out);
            if (kind != APPEND) {
                out.varint(append.importMillis());
            }
            if (kind == MARKED || kind == IMPORT_IN_EPOCH) {
                out.bool(!append.births().isEmpty());
            }
            if (!append.births().isEmpty()) {
                append.births().write(out);
            }
            if (kind == IMPORT_IN_EPOCH) {
                out.varint(append.onlyInEpoch());
            }
        } else if (request instanceof Request.Read read) {
            writeRouted(
                    READ,
                    read,
                    (read.backward() ? BACKWARD : 0) | (read.wantsBounds() ? WANTS_BOUNDS : 0),
                    read.from(),
                    out);
            out.varint(read.limit());
        } else if (request instanceof Request.Subscribe subscribe) {
            LastEvent after = subscribe.after();
            boolean checked = subscribe.seenInEpoch() != Request.Subscribe.UNCHECKED;
            writeRouted(
                    SUBSCRIBE,
                    subscribe,
                    (subscribe.create() ? 0 : NO_CREATE)
                            | (subscribe.lazy() ? LAZY : 0)
                            | (subscribe.wantsEventBefore() ? WANTS_EVENT_BEFORE : 0)
                            | (checked ? HAS_SEEN_EPOCH : 0)
                            | (after == null ? 0 : HAS_LAST_EVENT)
                            | (subscribe.user() == 0 ? 0 : HAS_USER),
                    subscribe.from(),
                    out);
            out.varint(subscribe.creditBytes());
            if (after != null) {
                after.write(out);
            }
            if (subscribe.user() != 0) {
                out.fixed64(subscribe.user());
            }
            if (checked) {
                out.varint(subscribe.seenInEpoch());
            }
        } else if (request instanceof Request.Retain retain) {
            writeRetain(retain, out);
        } else if (request instanceof Request.Restore restore) {
            writeHead(restore.notes().length == 0 ? RESTORE : RESTORE_WITH_NOTES, request, out);
            out.varint(restore.epoch());
            out.bytes(restore.rank());
            out.varint(restore.copyStart());
            out.varint(restore.firstPosition());
            restore.events().write(out);
            if (restore.notes().length > 0) {
                out.bytes(restore.notes());
            }
        } else if (request instanceof Request.ReadCopy read) {
            writeHead(read.withNotes() ? READ_COPY_WITH_NOTES : READ_COPY, request, out);
            out.varint(read.from());
        } else if (request instanceof Request.ReadHeldEvents read) {
            writeHead(READ_HELD_EVENTS, read, out);
            out.varint(read.owner());
        } else if (request instanceof Request.AskWiped ask) {
            writeHead(ASK_WIPED, ask, out);
            out.varint(ask.maxAgeMillis());
        } else if (request instanceof Request.AskVersion ask) {
            writeHead(ASK_VERSION, ask, out);
        } else if (request instanceof Request.Forward forward) {
            writeHead(FORWARD, forward, out);
            out.string(forward.method());
            out.string(forward.uri());
            out.string(forward.token());
            out.bytes(forward.body());
        } else if (request instanceof Request.Collect collect) {
            writeHead(COLLECT, collect, out);
            out.varint(collect.feed());
            out.list(collect.confirmed(), Notice.Confirmation::write);
        } else if (request instanceof Request.AskFeedLag ask) {
            writeHead(ASK_FEED_LAG, ask, out);
            ask.feed().write(out);
            out.bool(ask.audit());
        } else if (request instanceof Request.AllowExpiry allow) {
            writeHead(ALLOW_EXPIRY, allow, out);
            out.varint(allow.boot());
            out.fixed64(allow.readingMillis());
            allow.outages().write(out);
        } else if (request instanceof Request.Credit credit) {
            writeHead(CREDIT, credit, out);
            out.varint(credit.bytes());
        } else if (request instanceof Request.Administer administer) {
            writeHead(ADMINISTER, administer, out);
            RegistryCodec.writeRequest(administer.request(), out);
        } else if (request instanceof Request.FetchView fetch && fetch.knownVersion() > 0) {
            writeHead(FETCH_VIEW_SINCE, fetch, out);
            out.varint(fetch.knownVersion());
        } else if (request instanceof Request.SyncTokens sync) {
            writeHead(SYNC_TOKENS, sync, out);
            out.varint(sync.from());
            out.varint(sync.version());
            out.varint(sync.votersEpoch());
        } else if (request instanceof Request.Deadline deadline) {
            writeHead(DEADLINE, deadline, out);
            out.varint(deadline.nodeMillis());
        } else if (request instanceof Request.ForStream) {
            writeHead(request instanceof Request.Inspect ? INSPECT : UNSUBSCRIBE, request, out);
        } else {
            writeHead(request instanceof Request.Ping ? PING : FETCH_VIEW, request, out);
        }
    }

    private static int kindOf(Request.Append append) {
        if (append.onlyInEpoch() != 0) {
            return IMPORT_IN_EPOCH;
        }
        if (append.events().hasMarks()) {
            return MARKED;
        }
        return !append.births().isEmpty() ? IMPORT_WITH_BIRTHS : append.isImport() ? IMPORT : APPEND;
    }

    static Request read(WireReader in) {
        int kind = in.u8();
        long id = in.varlong();
        return switch (kind) {
            case APPEND,
                    IMPORT,
                    IMPORT_WITH_BIRTHS,
                    IMPORT_IN_EPOCH,
                    MARKED,
                    READ,
                    SUBSCRIBE,
                    RETAIN,
                    RETAIN_EXCLUSIVE,
                    RETAIN_WITH_METADATA -> readRouted(kind, id, in);
            case CREDIT -> {
                byte[] name = in.bytes();
                int bytes = in.varint();
                yield new Request.Credit(id, name(id, name), bytes);
            }
            case UNSUBSCRIBE -> new Request.Unsubscribe(id, name(id, in.bytes()));
            case INSPECT -> new Request.Inspect(id, name(id, in.bytes()));
            case RESTORE, RESTORE_WITH_NOTES -> readRestore(kind, id, in);
            case READ_COPY, READ_COPY_WITH_NOTES -> {
                byte[] name = in.bytes();
                long from = in.varlong();
                yield new Request.ReadCopy(id, name(id, name), from, kind == READ_COPY_WITH_NOTES);
            }
            case READ_HELD_EVENTS -> new Request.ReadHeldEvents(id, in.varint());
            case SYNC_TOKENS -> new Request.SyncTokens(id, in.varint(), in.varlong(), in.varint());
            case ASK_WIPED -> new Request.AskWiped(id, in.varlong());
            case ASK_VERSION -> new Request.AskVersion(id);
            case FORWARD -> new Request.Forward(id, in.string(), in.string(), in.string(), in.bytes());
            case COLLECT -> new Request.Collect(id, in.varlong(), in.list(Notice.Confirmation::read));
            case ASK_FEED_LAG -> new Request.AskFeedLag(id, FeedSetting.read(in), in.bool());
            case ALLOW_EXPIRY -> new Request.AllowExpiry(id, in.varint(), in.fixed64(), SourceOutages.read(in));
            case PING -> new Request.Ping(id);
            case DEADLINE -> new Request.Deadline(in.varlong());
            case FETCH_VIEW_SINCE -> new Request.FetchView(id, in.varlong());
            case FETCH_VIEW -> new Request.FetchView(id);
            case ADMINISTER -> readAdminister(id, in);
            default -> throw new MalformedException("unknown kind of request " + kind);
        };
    }

    private static Request readAdminister(long id, WireReader in) {
        AdminRequest request = RegistryCodec.readAdminRequest(in);
        String problem = RequestLimits.problemWith(request);
        if (problem != null) {
            throw new Rejection(id, ErrorCode.INVALID, problem);
        }
        return new Request.Administer(id, request);
    }

    private static Request readRestore(int kind, long id, WireReader in) {
        byte[] name = in.bytes();
        int epoch = in.varint();
        byte[] rank = in.bytes();
        long copyStart = in.varlong();
        long firstPosition = in.varlong();
        EventBlock events = EventBlock.read(in);
        byte[] notes = kind == RESTORE ? new byte[0] : in.bytes();
        return new Request.Restore(id, name(id, name), epoch, rank, copyStart, firstPosition, events, notes);
    }

    private static void writeRetain(Request.Retain retain, WireWriter out) {
        StreamMetadata metadata = retain.metadata();
        int kind = metadata != null ? RETAIN_WITH_METADATA : retain.exclusive() ? RETAIN_EXCLUSIVE : RETAIN;
        int flags = switch (retain.intent()) {
            case UNSAID -> 0;
            case KEEPS_LIMITS -> KEEPS_LIMITS;
            case SETS_LIMITS -> SETS_LIMITS;
            case SURVEYS -> KEEPS_LIMITS | SETS_LIMITS;
            case ASKS_FOR_TIMES -> ASKS_FOR_TIMES;
            case ASKS_FOR_GONE_IDS -> ASKS_FOR_GONE_IDS;
        };
        writeRouted(kind, retain, flags, retain.expected(), out);
        out.varint(retain.ifEpoch());
        retain.wanted().write(out);
        if (metadata != null) {
            out.bool(retain.exclusive());
            metadata.write(out);
        }
    }

    private static void writeHead(int kind, Request request, WireWriter out) {
        out.u8(kind);
        out.varint(request.id());
        if (request instanceof Request.ForStream forStream) {
            forStream.stream().write(out);
        }
    }

    private static void writeRouted(int kind, Request.Routed request, int flags, long position, WireWriter out) {
        writeHead(kind, request, out);
        out.varint(request.epoch());
        out.u8(flags | (request.insist() ? INSIST : 0) | (position >= 0 ? HAS_POSITION : 0));
        if (position >= 0) {
            out.varint(position);
        }
    }

    private static Request readRouted(int kind, long id, WireReader in) {
        byte[] name = in.bytes();
        int epoch = in.varint();
        int flags = in.u8();
        boolean insist = (flags & INSIST) != 0;
        long position = (flags & HAS_POSITION) != 0 ? in.varlong() : Request.END;
        if (kind == APPEND
                || kind == IMPORT
                || kind == IMPORT_WITH_BIRTHS
                || kind == MARKED
                || kind == IMPORT_IN_EPOCH) {
            byte[] events = in.bytes();
            long importMillis = kind == APPEND ? 0 : in.varlong();
            ImportedBirths births =
                    kind == IMPORT_WITH_BIRTHS || ((kind == MARKED || kind == IMPORT_IN_EPOCH) && in.bool())
                            ? ImportedBirths.read(in, events.length / EventBlock.HEADER_BYTES)
                            : ImportedBirths.NONE;
            int onlyInEpoch = kind == IMPORT_IN_EPOCH ? in.varint() : 0;
            return new Request.Append(
                    id, name(id, name), epoch, insist, position, events(id, events), importMillis, births, onlyInEpoch);
        }
        int amount = in.varint();
        if (kind == RETAIN || kind == RETAIN_EXCLUSIVE || kind == RETAIN_WITH_METADATA) {
            Retention wanted = Retention.read(in);
            boolean exclusive = kind == RETAIN_WITH_METADATA ? in.bool() : kind == RETAIN_EXCLUSIVE;
            StreamMetadata metadata = kind == RETAIN_WITH_METADATA ? StreamMetadata.read(in) : null;
            Intent intent = switch (flags & (KEEPS_LIMITS | SETS_LIMITS)) {
                case 0 ->
                    (flags & ASKS_FOR_TIMES) != 0
                            ? Intent.ASKS_FOR_TIMES
                            : (flags & ASKS_FOR_GONE_IDS) != 0 ? Intent.ASKS_FOR_GONE_IDS : Intent.UNSAID;
                case KEEPS_LIMITS -> Intent.KEEPS_LIMITS;
                case SETS_LIMITS -> Intent.SETS_LIMITS;
                default -> Intent.SURVEYS;
            };
            return new Request.Retain(
                    id, name(id, name), epoch, insist, amount, position, wanted, exclusive, metadata, intent);
        }
        if (kind == SUBSCRIBE) {
            LastEvent after = (flags & HAS_LAST_EVENT) == 0 ? null : LastEvent.read(in);
            long user = (flags & HAS_USER) == 0 ? 0 : in.fixed64();
            return new Request.Subscribe(
                    id,
                    name(id, name),
                    epoch,
                    insist,
                    position,
                    amount,
                    (flags & NO_CREATE) == 0,
                    (flags & LAZY) != 0,
                    after,
                    user,
                    (flags & HAS_SEEN_EPOCH) == 0 ? Request.Subscribe.UNCHECKED : in.varint(),
                    (flags & WANTS_EVENT_BEFORE) != 0);
        }
        boolean backward = (flags & BACKWARD) != 0;
        if (amount < 1 || amount > Limits.MAX_READ_EVENTS) {
            throw new Rejection(id, ErrorCode.INVALID, "a read takes 1 to " + Limits.MAX_READ_EVENTS + " events");
        }
        if (position == Request.END && !backward) {
            throw new Rejection(id, ErrorCode.INVALID, "a forward read needs a position");
        }
        return new Request.Read(
                id, name(id, name), epoch, insist, position, amount, backward, (flags & WANTS_BOUNDS) != 0);
    }

    private static StreamName name(long id, byte[] utf8) {
        try {
            return StreamName.decode(utf8);
        } catch (MalformedException e) {
            throw new Rejection(id, ErrorCode.INVALID, e.getMessage());
        }
    }

    private static EventBlock events(long id, byte[] bytes) {
        if (bytes.length == 0) {
            throw new Rejection(id, ErrorCode.INVALID, "an append needs at least one event");
        }
        if (bytes.length > Limits.MAX_APPEND_BYTES) {
            throw new Rejection(
                    id, ErrorCode.TOO_LARGE, "an append takes " + Limits.MAX_APPEND_BYTES + " bytes at most");
        }
        EventBlock events;
        try {
            events = EventBlock.decode(bytes);
        } catch (MalformedException e) {
            throw new Rejection(id, ErrorCode.INVALID, e.getMessage());
        }
        if (!events.hasOnlyUtf8Types()) {
            throw new Rejection(id, ErrorCode.INVALID, "an event's type is not UTF-8");
        }
        for (int offset = 0; bytes.length - offset > Limits.MAX_EVENT_BYTES; offset = events.after(offset)) {
            if (events.after(offset) - offset - EventBlock.HEADER_BYTES > Limits.MAX_EVENT_BYTES) {
                throw new Rejection(
                        id, ErrorCode.TOO_LARGE, "an event takes " + Limits.MAX_EVENT_BYTES + " bytes at most");
            }
        }
        return events;
    }
}
