package io.streamlift.protocol.registry;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The size limits of requests to the registry. They depend on no state, so they are checked wherever a request enters:
 * in the client, at a node's native port, and at the registry's own port, before anything is proposed to its log.
 */
public final class RequestLimits {
    /** Any request but a {@code Change} or a {@code Lookup}, as encoded. Those two are limited by their lists. */
    public static final int MAX_REQUEST_BYTES = 512 << 10;

    /** The names of nodes, members and tokens, and zones and addresses. */
    public static final int MAX_LABEL_CHARS = 255;

    /** The streams in one {@code Change} or {@code Lookup}. A node sends 512 at a time. */
    public static final int MAX_STREAMS = 1 << 16;

    /** The nodes that one {@link RecordChange} names. Two quorums fit, and the change stays under 1 KiB. */
    public static final int MAX_NODES_IN_CHANGE = 16;

    /** Each costs a random read. */
    public static final int MAX_EXPLAINED = 1_024;

    public static final int MAX_GRANTS = 32;

    /** A wave's target nodes, by the length of their names. This keeps the list of all waves within one frame. */
    public static final int MAX_ONTO_BYTES = 8 << 10;

    private static final class Exceeded extends RuntimeException {
        Exceeded(String reason) {
            super(reason, null, false, false);
        }
    }

    private RequestLimits() {}

    /** A sentence that names the limit which the request exceeds, or its bad prefix, or null. It never repeats the value. */
    public static @Nullable String problemWith(RegistryRequest request) {
        String problem = problemWithSize(request);
        return problem != null ? problem : StoredPrefixes.problemWith(request);
    }

    /** As {@link #problemWith}, without the check of {@link StoredPrefixes}. */
    public static @Nullable String problemWithSize(RegistryRequest request) {
        try {
            if (request instanceof NodeRequest.Change change) {
                atMost(change.changes().size(), MAX_STREAMS, "changes in one request");
                change.changes().forEach(RequestLimits::checkChange);
            } else if (request instanceof NodeRequest.Lookup lookup) {
                atMost(lookup.streams().size(), MAX_STREAMS, "streams in one lookup");
            } else {
                checkFields(request);
                atMost(sizeBytes(request), MAX_REQUEST_BYTES, "bytes in one request");
            }
            return null;
        } catch (Exceeded exceeded) {
            return exceeded.getMessage();
        }
    }

    /** As {@link #problemWithSize}, for a request whose size has been checked already. */
    public static @Nullable String problemWithFields(RegistryRequest request) {
        try {
            checkFields(request);
            return null;
        } catch (Exceeded exceeded) {
            return exceeded.getMessage();
        }
    }

    public static int sizeBytes(RegistryRequest request) {
        WireWriter out = new WireWriter();
        RegistryCodec.writeRequest(request, out);
        return out.size();
    }

    /** A kind of request that is not listed here is still limited by its size. */
    private static void checkFields(RegistryRequest request) {
        if (request instanceof NodeRequest.Boot boot) {
            List.of(boot.name(), boot.zone(), boot.address(), boot.http()).forEach(RequestLimits::checkLabel);
        } else if (request instanceof NodeRequest.Heartbeat beat) {
            atMost(beat.traffic().hottest().size(), Traffic.MAX_HOT, "hot slots in a heartbeat");
            atMost(beat.activity().appends().size(), Latencies.BUCKETS, "latency buckets in a heartbeat");
        } else if (request instanceof AdminRequest.Ordered ordered) {
            checkFields(ordered.change());
        } else if (request instanceof AdminRequest.Attributed attributed) {
            checkActor(attributed.actor());
            checkFields(attributed.request());
        } else if (request instanceof NodeRequest.AddAuditNotes add) {
            atMost(add.notes().size(), NodeRequest.AddAuditNotes.MAX_NOTES, "notes for the audit trail at a time");
            add.notes().forEach(note -> checkActor(note.actor()));
        } else if (request instanceof AdminRequest.SetFactorDefault set) {
            checkPrefix(set.wanted().prefix());
        } else if (request instanceof AdminRequest.ReportBackup report) {
            checkPrefix(report.backup().prefix());
        } else if (request instanceof AdminRequest.StartWave start) {
            checkWave(start.spec());
        } else if (request instanceof AdminRequest.DryRun run) {
            checkWave(run.spec());
        } else if (request instanceof AdminRequest.Drain drain) {
            checkLabel(drain.node());
        } else if (request instanceof AdminRequest.Undrain undrain) {
            checkLabel(undrain.node());
        } else if (request instanceof AdminRequest.SetMaintenance set) {
            checkLabel(set.node());
        } else if (request instanceof AdminRequest.ReportCertificate report) {
            checkLabel(report.certificate().name());
        } else if (request instanceof AdminRequest.Retire retire) {
            checkLabel(retire.node());
        } else if (request instanceof AdminRequest.ProbePeers probe) {
            checkLabel(probe.node());
        } else if (request instanceof AdminRequest.CheckRestart restart) {
            checkLabel(restart.node());
        } else if (request instanceof AdminRequest.Recover recover) {
            checkLabel(recover.node());
        } else if (request instanceof NodeRequest.CheckedRecovery checked) {
            checkActor(checked.actor());
            checkFields(checked.recovery());
        } else if (request instanceof AdminRequest.AddMember member) {
            checkLabel(member.name());
        } else if (request instanceof AdminRequest.RemoveMember member) {
            checkLabel(member.name());
        } else if (request instanceof AdminRequest.ListByPrefix list) {
            checkPrefix(list.prefix());
        } else if (request instanceof AdminRequest.SetRetentionDefault set) {
            checkPrefix(set.wanted().prefix());
        } else if (request instanceof AdminRequest.NoteRestore note) {
            checkPrefix(note.savedPrefix());
            checkPrefix(note.newPrefix());
        } else if (request instanceof AdminRequest.MarkRestored mark) {
            checkPrefix(mark.prefix());
        } else if (request instanceof AdminRequest.MarkSalvage mark) {
            checkPrefix(mark.prefix());
        } else if (request instanceof AdminRequest.CreateStreams create) {
            atMost(create.streams().size(), AdminRequest.CreateStreams.MAX_STREAMS, "streams to create at a time");
        } else if (request instanceof AdminRequest.NoteUnfinished note) {
            atMost(note.streams().size(), AdminRequest.NoteUnfinished.MAX_STREAMS, "streams to note at a time");
        } else if (request instanceof AdminRequest.FindMetadata find) {
            atMost(find.streams().size(), AdminRequest.ListByPrefix.MAX_LIMIT, "streams to search at a time");
        } else if (request instanceof AdminRequest.GetBackupFacts find) {
            atMost(find.streams().size(), AdminRequest.ListByPrefix.MAX_LIMIT, "streams to search at a time");
        } else if (request instanceof AdminRequest.Explain explain) {
            atMost(explain.streams().size(), MAX_EXPLAINED, "streams to explain at a time");
        } else if (request instanceof AdminRequest.CreateToken token) {
            checkToken(token.name(), token.grants(), token.digest());
        } else if (request instanceof AdminRequest.RestoreToken restore) {
            checkToken(
                    restore.token().name(),
                    restore.token().grants(),
                    restore.token().digest());
        }
    }

    private static void checkActor(Actor actor) {
        checkLabel(actor.name());
        checkLabel(actor.address());
    }

    private static void checkToken(String name, List<Grant> grants, String digest) {
        checkLabel(name);
        checkLabel(digest);
        atMost(grants.size(), MAX_GRANTS, "grants in a token");
        grants.forEach(grant -> checkPrefix(grant.prefix()));
    }

    private static void checkChange(RecordChange change) {
        if (change instanceof RecordChange.Plan plan) {
            atMost(plan.next().size(), MAX_NODES_IN_CHANGE, "nodes in a plan");
        } else if (change instanceof RecordChange.Promote promote) {
            atMost(promote.reliedOn().size(), MAX_NODES_IN_CHANGE, "witnesses in a promotion");
        } else if (change instanceof RecordChange.Exclude exclude) {
            atMost(exclude.staying().size(), MAX_NODES_IN_CHANGE, "members that stay in an exclusion");
        } else if (change instanceof RecordChange.SetMetadata set) {
            atMost(
                    StreamMetadata.sizeOf(set.metadata().event()),
                    StreamMetadata.MAX_BYTES,
                    "bytes in a stream's metadata");
        }
    }

    private static void checkWave(WaveSpec spec) {
        checkPrefix(spec.selection().prefix());
        if (spec.selection().node() != null) {
            checkLabel(spec.selection().node());
        }
        spec.onto().forEach(RequestLimits::checkLabel);
        long ontoBytes =
                spec.onto().stream().mapToLong(name -> utf8Length(name) + 1).sum();
        atMost(ontoBytes, MAX_ONTO_BYTES, "bytes in the list of nodes to move onto");
    }

    private static void checkPrefix(String prefix) {
        atMost(utf8Length(prefix), Limits.MAX_NAME_BYTES, "bytes in a prefix");
    }

    private static void checkLabel(String label) {
        atMost(label.length(), MAX_LABEL_CHARS, "characters in a name, zone or address");
    }

    private static int utf8Length(String text) {
        return text.getBytes(StandardCharsets.UTF_8).length;
    }

    private static void atMost(long actual, int limit, String what) {
        if (actual > limit) {
            throw new Exceeded("there may be at most " + limit + " " + what + ", not " + actual);
        }
    }
}
