package io.streamlift.cli.access;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AuditEntry;
import io.streamlift.protocol.registry.RegistryReply;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "audit",
        header = "Show who has changed tokens, waves, settings and nodes, or has erased, deleted or recovered streams.",
        description = "It prints the oldest entry first. It needs the right to operate on every name.",
        footer = {
            "%nExamples:",
            "  streamlift audit --last 20 --dir /tmp/c",
            "  streamlift audit --after 1200 --json --dir /tmp/c >> audit.jsonl"
        })
public final class AuditCommand implements Runnable {
    private static final int DEFAULT_LAST = 100;

    @Option(names = "--last", paramLabel = "N", description = "The newest N entries. Default: 100.")
    @Nullable
    Long last;

    @Option(
            names = "--after",
            paramLabel = "NUMBER",
            description = "Every entry after the one with this number. With 0, all that are kept.")
    @Nullable
    Long after;

    @Mixin
    Target target;

    @Mixin
    Output output;

    record View(long number, String time, String caller, String address, String action, String detail) {
        static View of(AuditEntry entry) {
            return new View(
                    entry.number(),
                    Instant.ofEpochMilli(entry.timeMillis()).toString(),
                    entry.actor().name(),
                    entry.actor().address(),
                    entry.action(),
                    entry.detail());
        }

        /** A prefix or a node's name must not be able to forge a line. */
        String line() {
            return (number + "  " + time + "  " + caller + (address.isEmpty() ? "" : " from " + address) + "  " + action
                            + "  " + detail)
                    .replaceAll("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]", "?");
        }
    }

    @Override
    public void run() {
        if (last != null && after != null) {
            throw new IllegalArgumentException("give --last or --after, not both");
        }
        if ((last != null && last < 1) || (after != null && after < 0)) {
            throw new IllegalArgumentException("--last is 1 or more, and --after is 0 or more");
        }
        try (Session session = target.connect()) {
            long end = BlockingClient.await(session.client().admin().audit(AdminRequest.ListAudit.LATEST, 1))
                    .lastNumber();
            if (after != null && after > end) {
                throw new IllegalArgumentException(
                        "the trail ends at " + end + ". If the registry has been rebuilt, it has begun again at 1");
            }
            print(session, after != null ? after : Math.max(0, end - (last != null ? last : DEFAULT_LAST)), end);
        }
    }

    private void print(Session session, long start, long end) {
        long printed = 0;
        for (long from = start; from < end; ) {
            List<AuditEntry> page = session.ask(
                            new AdminRequest.ListAudit(from, AdminRequest.ListAudit.MAX_LIMIT),
                            RegistryReply.Audit.class)
                    .entries();
            List<View> wanted = page.stream()
                    .filter(entry -> entry.number() <= end)
                    .map(View::of)
                    .toList();
            output.printEach(wanted, view -> view, View::line);
            output.requireOpen();
            printed += wanted.size();
            from = page.getLast().number();
        }
        if (printed < end - start) {
            output.warn(end - start - printed + " of these entries are no longer kept.");
        }
    }
}
