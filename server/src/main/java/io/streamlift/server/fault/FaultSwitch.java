package io.streamlift.server.fault;

import io.streamlift.node.host.Host;
import io.streamlift.registry.server.RegistryServer;
import io.streamlift.storage.engine.Volume;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The faults in force, as a file says. A missing file or key means none.
 *
 * <pre>
 * drop-frames-to=node-2,node-3     or * for every peer
 * drop-registry-requests=true
 * drop-registry-replies=true
 * disk-mib-per-second=5
 * clock-offset-millis=-3600000     added to the time of day
 * no-demotion=true                 the node keeps its leads, however late it is
 * raft-delay-millis=30             added to the round trip to other members of the registry
 * </pre>
 *
 * A registry member heeds only the last, and {@code drop-frames-to=*}, which cuts it off from the other members and from the nodes.
 *
 * <p>{@code no-demotion} gives the figures without demotion, on the same cluster. It is off because a late node then delays the appends
 * of all the streams that it leads. Turn it on only for such a comparison. See journal/demotion.md.
 */
public final class FaultSwitch {
    /** How often {@link #refresh} is to be called. */
    public static final long REFRESH_MILLIS = 20;

    private static final Logger LOG = LoggerFactory.getLogger(FaultSwitch.class);

    private final Path file;
    private String lastText = "";
    private volatile InForce inForce = new InForce(Set.of(), false, false, 0, 0, false, 0);

    record InForce(
            Set<String> dropFramesTo,
            boolean dropRequests,
            boolean dropReplies,
            double diskBytesPerSecond,
            long clockOffsetMillis,
            boolean noDemotion,
            long raftDelayMillis) {}

    public FaultSwitch(Path file) {
        this.file = file;
        LOG.warn("This server injects the faults that {} describes. That is for tests only", file);
        refresh();
    }

    public Host wrap(Host host) {
        return new FaultyHost(host, this);
    }

    public Volume wrap(Volume volume) {
        return new SlowVolume(volume, () -> inForce.diskBytesPerSecond);
    }

    /** Applies the file to a registry member, and refreshes it on a thread of its own for as long as the process lives. */
    public void govern(RegistryServer member) {
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("faults").daemon().factory())
                .scheduleWithFixedDelay(this::refresh, 0, REFRESH_MILLIS, TimeUnit.MILLISECONDS);
        member.cutOffWhile(() -> inForce.dropFramesTo.contains("*"));
        member.delayRaftBy(() -> inForce.raftDelayMillis);
    }

    /** One thread at a time. */
    public void refresh() {
        try {
            String text = Files.exists(file) ? Files.readString(file) : "";
            if (!text.equals(lastText)) {
                lastText = text;
                inForce = parse(text);
                LOG.info("Faults now {}", inForce);
            }
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("Cannot read {}; the faults stay as they were: {}", file, e.toString());
        }
    }

    InForce inForce() {
        return inForce;
    }

    private static InForce parse(String text) throws IOException {
        Properties keys = new Properties();
        keys.load(new StringReader(text));
        return new InForce(
                Set.copyOf(List.of(keys.getProperty("drop-frames-to", "").split(",", -1))),
                Boolean.parseBoolean(keys.getProperty("drop-registry-requests")),
                Boolean.parseBoolean(keys.getProperty("drop-registry-replies")),
                Double.parseDouble(keys.getProperty("disk-mib-per-second", "0")) * (1 << 20),
                Long.parseLong(keys.getProperty("clock-offset-millis", "0")),
                Boolean.parseBoolean(keys.getProperty("no-demotion")),
                Long.parseLong(keys.getProperty("raft-delay-millis", "0")));
    }
}
