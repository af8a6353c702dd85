package io.streamlift.workload.format;

import io.streamlift.protocol.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.json.JsonMapper;

/** Parses the workload format. A mistake is an {@link IllegalArgumentException} that names the key. */
public final class WorkloadFile {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
    private static final List<Target> TARGETS =
            List.of(Target.RANDOM, Target.ADDED, Target.HOTTEST_OWNER, Target.HOTTEST_REPLICA, Target.REGISTRY_LEADER);

    private WorkloadFile() {}

    public static Workload read(Path file) throws IOException {
        try {
            return parse(TextFiles.read(file));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    public static Workload parse(String json) {
        try {
            return Fields.read(JSON.readTree(json), "", WorkloadFile::workload);
        } catch (JacksonException e) {
            TokenStreamLocation at = e.getLocation();
            String where = at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
            // What follows in brackets is the parser's own description of its source.
            String what = e.getOriginalMessage().replaceFirst(" \\([^(]*\\[Source: .*", "");
            throw new IllegalArgumentException("not JSON" + where + ": " + what, e);
        }
    }

    private static Workload workload(Fields top) {
        String pattern = top.text("stream_name");
        int index = pattern.indexOf(Population.INDEX);
        top.require(index >= 0 && index == pattern.lastIndexOf(Population.INDEX), "stream_name", "must hold {i} once");
        Distribution eventBytes = top.distribution("event_bytes");
        top.require(eventBytes.at(0) >= Payloads.ID_BYTES, "event_bytes", "must be at least " + Payloads.ID_BYTES);
        return new Workload(
                top.text("name"),
                top.integer("seed"),
                top.count("nodes", 1),
                top.count("factor", 1),
                top.count("streams", 1),
                pattern,
                top.distribution("history"),
                giants(top),
                eventBytes,
                phases(top),
                inOrder(top, "actions", WorkloadFile::action, Action::at),
                inOrder(top, "faults", WorkloadFile::fault, Fault::at));
    }

    private static List<Workload.Giant> giants(Fields top) {
        List<Workload.Giant> giants = new ArrayList<>();
        for (double[] row : top.pairs("giants")) {
            boolean fits = row[0] >= 0 && row[0] < 1 && row[1] >= 1 && row[1] == (int) row[1];
            top.require(fits, "giants", "needs a place in [0, 1) and a count, not " + Arrays.toString(row));
            giants.add(new Workload.Giant(row[0], (int) row[1]));
        }
        return List.copyOf(giants);
    }

    private static List<Phase> phases(Fields top) {
        List<Phase> earlier = new ArrayList<>();
        List<Phase> phases = top.objects("phases", fields -> {
            earlier.add(phase(fields, earlier.isEmpty() ? null : earlier.getLast()));
            return earlier.getLast();
        });
        top.require(!phases.isEmpty(), "phases", "must not be empty");
        return phases;
    }

    private static Phase phase(Fields in, @Nullable Phase last) {
        Heir heir = new Heir(in, last);
        return new Phase(
                in.text("name"),
                in.positive("seconds"),
                heir.get("append_rate", in::amount, Phase::appendRate),
                heir.get("active_share", in::share, Phase::activeShare),
                heir.get("rank_shift", in::amount, Phase::rankShift),
                heir.get("zipf", in::amount, Phase::zipf),
                heir.get("create_share", in::share, Phase::createShare),
                heir.get("conditional_share", in::share, Phase::conditionalShare),
                heir.get("racers", key -> in.count(key, 1), Phase::racers),
                heir.get("read_rate", in::amount, Phase::readRate),
                heir.get("read_pages", in::distribution, Phase::readPages),
                heir.get("cold_read_share", in::share, Phase::coldReadShare),
                heir.get("subscriptions", key -> in.count(key, 0), Phase::subscriptions),
                in.has("reconnect_share") ? in.share("reconnect_share") : 0,
                heir.get("hot", key -> in.objects(key, WorkloadFile::hot), Phase::hot));
    }

    /** A phase's keys, falling back on the phase before. */
    private record Heir(Fields in, @Nullable Phase last) {
        <T> T get(String key, Function<String, T> given, Function<Phase, T> inherited) {
            return last == null || in.has(key) ? given.apply(key) : inherited.apply(last);
        }
    }

    private static Phase.Hot hot(Fields in) {
        in.require(in.amount("stream") < 1, "stream", "must be a place in [0, 1)");
        return new Phase.Hot(
                in.amount("stream"),
                in.has("append_rate") ? in.amount("append_rate") : 0,
                in.has("read_rate") ? in.amount("read_rate") : 0,
                in.has("subscriptions") ? in.count("subscriptions", 0) : 0,
                in.has("conditional_share") ? in.share("conditional_share") : 0,
                in.has("cold_read_share") ? in.share("cold_read_share") : 0,
                in.has("racers") ? in.count("racers", 1) : 0);
    }

    private static Action action(Fields in) {
        double at = in.amount("at");
        return switch (in.text("do")) {
            case "add_nodes" -> new Action.AddNodes(at, in.count("count", 1));
            case "drain" -> new Action.Drain(at, in.oneOf("target", TARGETS, Target::label));
            case "wave" -> {
                double[] select = in.pair("select");
                in.require(0 <= select[0] && select[0] <= select[1] && select[1] <= 1, "select", "must rise in [0, 1]");
                yield new Action.Wave(at, select[0], select[1], in.count("factor", 1), in.share("new_node_share"));
            }
            default -> throw in.problem("do", "must be one of [add_nodes, wave, drain]");
        };
    }

    private static Fault fault(Fields in) {
        Fault.Kind kind = in.oneOf("do", List.of(Fault.Kind.values()), Fault.Kind::label);
        return new Fault(
                in.amount("at"),
                kind,
                in.oneOf("target", TARGETS, Target::label),
                kind == Fault.Kind.KILL && !in.has("seconds") ? Fault.FOR_GOOD : in.amount("seconds"),
                in.has("count") ? in.count("count", 1) : 1,
                kind == Fault.Kind.SLOW_DISK ? in.positive("disk_mib_s") : 0);
    }

    private static <T> List<T> inOrder(Fields top, String key, Function<Fields, T> reader, ToDoubleFunction<T> at) {
        List<T> items = top.objects(key, reader);
        for (int i = 1; i < items.size(); i++) {
            top.require(
                    at.applyAsDouble(items.get(i - 1)) <= at.applyAsDouble(items.get(i)), key, "must be sorted by at");
        }
        return items;
    }
}
