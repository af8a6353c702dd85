package io.streamlift.server.metrics;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.model.snapshots.Labels;
import io.streamlift.gateway.access.Quota;
import io.streamlift.node.stats.NodeStats;
import io.streamlift.node.stats.Timing;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * One node's figures at one moment.
 *
 * @param values by name; that of a counter ends in {@code _total}
 */
public record NodeMetrics(Map<String, Long> values, NodeStats timings, List<Quota.Usage> tokens) {
    private static final Properties HELP = loadHelp();

    public NodeMetrics(Map<String, Long> values, NodeStats timings) {
        this(values, timings, List.of());
    }

    /** Of a node that has not started to serve. */
    public static NodeMetrics none() {
        return new NodeMetrics(Map.of(), new NodeStats(List.of()));
    }

    public NodeMetrics with(Map<String, Long> more) {
        Map<String, Long> all = new TreeMap<>(values);
        all.putAll(more);
        return new NodeMetrics(all, timings, tokens);
    }

    public NodeMetrics withTokens(List<Quota.Usage> usage) {
        return new NodeMetrics(values, timings, usage);
    }

    public byte[] text() {
        Exposition out = new Exposition();
        for (Timing timing : Timing.values()) {
            String name = timing.label() + "_seconds";
            out.histogram("streamlift_" + name, helpOf(name), timings.latencies(timing), timings.sumNanos(timing));
        }
        values.forEach((name, value) -> out.value("streamlift_" + name, helpOf(name), value));
        addTokens(out, "token_requests_total", Quota.Usage::requests);
        addTokens(out, "token_refused_total", Quota.Usage::refused);
        addTokens(out, "token_bytes_total", Quota.Usage::bytes);
        ProcessMetrics.addTo(out);
        return out.bytes();
    }

    /** Any token may read the metrics, so they give a token's id and not its name. */
    private void addTokens(Exposition out, String name, Function<Quota.Usage, Number> value) {
        if (!tokens.isEmpty()) {
            out.counters(
                    "streamlift_" + name,
                    helpOf(name),
                    tokens,
                    usage -> Labels.of("token", Long.toString(usage.token())),
                    value);
        }
    }

    /** The rarer figures are of use only to those who read the code, where their names lead. */
    private static String helpOf(String name) {
        return HELP.getProperty(
                name, "Internal: " + name.replace(Exposition.COUNTER_SUFFIX, "").replace('_', ' ') + ".");
    }

    private static Properties loadHelp() {
        try (InputStream in = requireNonNull(NodeMetrics.class.getResourceAsStream("help.properties"))) {
            Properties help = new Properties();
            help.load(in);
            return help;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
