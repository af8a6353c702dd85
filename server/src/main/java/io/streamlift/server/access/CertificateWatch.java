package io.streamlift.server.access;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.ServerCertificate;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a server's certificate again when its files change, warns before it expires, and tells the registry when that is. */
public final class CertificateWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);

    /** The files are read and not watched, since Kubernetes replaces them by moving a link above them. */
    private static final long CHECK_MILLIS = 2_000;

    private static final Duration REPORT_GAP = Duration.ofMinutes(1);
    private static final Duration RENEWAL_NOTICE = Duration.ofDays(30);

    private final Role role;
    private final String name;
    private final Tls tls;
    private final Function<AdminRequest, CompletableFuture<RegistryReply>> registry;
    private String lastComplaint = "";
    private long lastDaysLeft = Long.MAX_VALUE;
    private long reportDueNanos = System.nanoTime();

    public CertificateWatch(
            Role role, String name, Tls tls, Function<AdminRequest, CompletableFuture<RegistryReply>> registry) {
        this.role = role;
        this.name = name;
        this.tls = tls;
        this.registry = registry;
    }

    /** Runs on a thread of its own, for as long as the process lives. */
    public void start() {
        Thread.ofPlatform().name("certificates").daemon().start(() -> {
            while (true) {
                reload();
                warnOfExpiry();
                report();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CHECK_MILLIS));
            }
        });
    }

    private void reload() {
        try {
            if (tls.reloadAs(role, renewed -> TrialHandshake.require(role, renewed))) {
                LOG.info("Loaded the changed certificates. This server's own expires at {}", tls.expiry());
                reportDueNanos = System.nanoTime();
            }
            lastComplaint = "";
        } catch (IllegalArgumentException unusable) {
            String complaint = String.valueOf(unusable.getMessage());
            if (!complaint.equals(lastComplaint)) {
                LOG.warn("Keeping the certificates that are loaded: {}", complaint);
            }
            lastComplaint = complaint;
        }
    }

    /** Once a day. */
    private void warnOfExpiry() {
        Duration left = Duration.between(Instant.now(), tls.expiry());
        long daysLeft = Math.floorDiv(left.toSeconds(), TimeUnit.DAYS.toSeconds(1));
        if (daysLeft != lastDaysLeft && left.compareTo(RENEWAL_NOTICE) < 0) {
            LOG.warn(
                    "This server's certificate {} at {}, and nobody can connect to it after that. Run 'certs add --renew',"
                            + " and copy its directory here; no restart is needed",
                    left.isNegative() ? "expired" : "expires",
                    tls.expiry());
        }
        lastDaysLeft = daysLeft;
    }

    private void report() {
        if (System.nanoTime() - reportDueNanos < 0) {
            return;
        }
        ServerCertificate loaded =
                new ServerCertificate(role, name, tls.expiry().toEpochMilli());
        if (registry.apply(new AdminRequest.ReportCertificate(loaded)).join() instanceof RegistryReply.Done) {
            reportDueNanos = System.nanoTime() + REPORT_GAP.toNanos();
        }
    }
}
