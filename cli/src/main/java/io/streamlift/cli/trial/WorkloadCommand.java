package io.streamlift.cli.trial;

import static io.streamlift.cli.session.Usage.require;

import io.streamlift.cli.session.ClientSecurity;
import io.streamlift.cli.session.Durations;
import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Scaling;
import io.streamlift.workload.format.Share;
import io.streamlift.workload.format.WorkloadFile;
import io.streamlift.workload.report.HtmlReport;
import io.streamlift.workload.report.JsonReport;
import io.streamlift.workload.report.Merger;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.report.Summary;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.run.Runner;
import io.streamlift.workload.run.Site;
import io.streamlift.workload.traffic.Clients;
import io.streamlift.workload.usage.MachineSeries;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "workload",
        header = "Run a file of traffic, waves and faults, and check every answer.",
        description = "workloads/FORMAT.md describes the files, and workloads/README.md the runs and their reports.")
public final class WorkloadCommand {
    @Spec
    CommandSpec command;

    static final class Load {
        private static final int MOST_CONNECTIONS = 4_096;

        @Parameters(paramLabel = "FILE", description = "A workload, such as workloads/hearthline.json.")
        Path file;

        @Option(names = "--scale", paramLabel = "S", description = "Multiplies streams, nodes and rates. Default: 1.")
        double scale = 1;

        @Option(names = "--depth", paramLabel = "K", description = "Multiplies the length of histories. Default: 1.")
        double depth = 1;

        @Option(names = "--nodes", paramLabel = "N", description = "Start this many nodes, whatever the scale.")
        @Nullable
        Integer nodes;

        @Option(
                names = "--connect",
                paramLabel = "HOST:PORT",
                split = ",",
                description = "Use the running cluster with these nodes, instead of starting one.")
        List<String> seeds = List.of();

        @Option(
                names = "--share",
                paramLabel = "i/n",
                description = "With --connect: be runner i of n, counted from 0. Runner 0 starts the waves.")
        String share = "0/1";

        // Shows what compression gains. Off, so that the main job's figures stay comparable, and because making and
        // checking such events costs a runner more. Turn it on to size a disk. See journal/workload-runner.md.
        @Option(names = "--chat-events", description = "Make payloads chat messages in JSON, instead of random bytes.")
        boolean chatEvents;

        @Option(
                names = "--connections",
                paramLabel = "N",
                description =
                        "How many connections all runners together open to each node. Default: 8 for each runner.")
        int connections;

        @Mixin
        ClientSecurity security;

        Plan plan(boolean paced, long cap) throws IOException {
            if (!Files.isRegularFile(file)) {
                throw new IllegalArgumentException("there is no file " + file);
            }
            require(
                    connections >= 0 && connections <= MOST_CONNECTIONS,
                    "--connections must be from 1 to " + MOST_CONNECTIONS);
            Plan plan = Plan.of(WorkloadFile.read(file), new Scaling(scale, depth, nodes, chatEvents), paced, cap);
            return connections == 0
                    ? plan
                    : plan.with(Clients.withConnectionsInAll(
                            Math.ceilDiv(connections, Share.parse(share).of())));
        }
    }

    static final class Conduct {
        // Ends a wave sooner: one took 22 s instead of 72 to 78. Off, because the append p99 was then 252 ms instead
        // of 10 to 15. Turn it on to see what pacing is worth. See journal/waves-under-load.md.
        @Option(names = "--no-pacing", description = "Let waves copy with no regard for the latency of appends.")
        boolean unpaced;

        @Option(names = "--cap-mib", paramLabel = "MIB", description = "The most MiB/s that a node copies for a wave.")
        double capMib;

        @Option(names = "--finish-in", paramLabel = "TIME", description = "Give each wave this deadline, such as 45s.")
        @Nullable
        String finishIn;

        @Option(
                names = "--dir",
                paramLabel = "DIR",
                description = "Make the cluster under DIR. Default: a temporary one.")
        @Nullable
        Path dir;

        // Leaves evidence to study. Off, because a run's data can fill a disk. Turn it on to investigate a failure.
        // Nothing was measured, and it has no journal entry.
        @Option(names = "--keep", description = "Leave the cluster's data and logs behind.")
        boolean keep;

        // Makes history come from the disk, as it would at full size. Off, because it needs root and slows the whole
        // machine. Turn it on to measure cold reads. The gain was not measured. It has no journal entry.
        @Option(names = "--drop-caches", description = "Drop the page cache before the first phase, if permitted.")
        boolean dropCaches;

        @Option(names = "--profile", paramLabel = "DIR", description = "Put a JFR profile of each process in DIR.")
        @Nullable
        Path profiles;

        @Option(
                names = "--start-at",
                paramLabel = "TIME",
                description = "With --connect: begin the first phase then, in Unix seconds or as 2027-01-31T12:00:00Z.")
        @Nullable
        String startAt;

        // Skips the preload, so that several runners can start together. Off, because the checks fail on streams that
        // were not loaded. Turn it on after 'workload preload'. The gain was not measured. It has no journal entry of
        // its own; sharing a run is in journal/workload-runner.md.
        @Option(names = "--preloaded", description = "With --connect: 'workload preload' has loaded this share.")
        boolean preloaded;

        // Includes the cost of TLS and tokens, which was 8 to 11% more CPU for each append. Off, so that figures
        // compare with those of plain clusters. Turn it on to size a secured one. See journal/security.md.
        @Option(names = "--secure", description = "Give the cluster TLS, and the load a token.")
        boolean secure;

        // Shows what the feed costs, and how far behind a group stays. Off, so that figures compare with those of
        // clusters with no feed. Turn it on to size a cluster that will have one. See journal/feed.md.
        @Option(names = "--feed", description = "Enable the feed, and follow and check every stream with one group.")
        boolean feed;

        Site site(Load load) {
            Share share = Share.parse(load.share);
            require(!feed || share.of() == 1, "--feed does not go with --share");
            if (load.seeds.isEmpty()) {
                require(
                        share.of() == 1 && startAt == null && !preloaded,
                        "--share, --start-at and --preloaded need --connect");
                return new Site.Own(dir, keep, dropCaches, profiles, secure);
            }
            require(
                    dir == null && !keep && !dropCaches && profiles == null && !secure,
                    "--dir, --keep, --drop-caches, --profile and --secure do not go with --connect");
            require(share.of() == 1 || startAt != null, "runners that share a workload need --start-at");
            return new Site.Running(
                    load.seeds,
                    share,
                    startAt == null ? null : instantOf(startAt),
                    preloaded,
                    load.security.credentials());
        }

        private static Instant instantOf(String time) {
            return time.matches("\\d{1,12}") ? Instant.ofEpochSecond(Long.parseLong(time)) : Instant.parse(time);
        }
    }

    static final class Destination {
        @Option(
                names = "--report",
                required = true,
                paramLabel = "R.json",
                description = "Where to write the report. A page with plots goes beside it, as R.html.")
        Path json;

        /** Found out now, not after an hour's run. */
        void prepare() throws IOException {
            Path parent = Files.createDirectories(json.toAbsolutePath().resolveSibling(""));
            require(Files.isWritable(parent) && !Files.isDirectory(json), "cannot write " + json);
        }

        int write(Recording recording, PrintWriter out) throws IOException {
            Path page = json.resolveSibling(json.getFileName().toString().replaceFirst("\\.json$", "") + ".html");
            DurableFiles.replace(json, JsonReport.of(recording));
            DurableFiles.replace(page, HtmlReport.of(recording));
            out.println("\nThe report is in " + json + ", and its plots in " + page + ".\n");
            out.println(Summary.text(recording));
            out.flush();
            return recording.verdict().passed() ? 0 : 1;
        }
    }

    @Command(
            header = "Run a workload on a cluster of its own, or on a running one.",
            description = "Exits 0 only if every action and fault was carried out and every check holds.",
            footer = "%n  streamlift workload run workloads/hearthline.json --scale 0.002 --report r.json")
    int run(@Mixin Load load, @Mixin Conduct conduct, @Mixin Destination report) throws IOException {
        require(conduct.capMib >= 0, "--cap-mib cannot be negative");
        Plan plan = load.plan(!conduct.unpaced, (long) Math.ceil(conduct.capMib * (1 << 20)))
                .withWavesFinishingIn(conduct.finishIn == null ? 0 : Durations.millis("--finish-in", conduct.finishIn));
        plan = conduct.feed ? plan.with(plan.clients().followingFeed()) : plan;
        Site site = conduct.site(load);
        report.prepare();
        return report.write(Runner.run(plan, site, Display.on(out())), out());
    }

    @Command(
            header = "Load a running cluster with a workload's history, and stop.",
            description = "Afterwards runners can agree on a start without guessing how long loading takes.")
    void preload(@Mixin Load load) throws IOException {
        require(!load.seeds.isEmpty(), "preload needs --connect");
        Site.Running site =
                new Site.Running(load.seeds, Share.parse(load.share), null, false, load.security.credentials());
        Runner.preload(load.plan(true, 0), site, Display.on(out()));
    }

    @Command(
            header = "Add up the reports of the runners that shared a workload.",
            description =
                    "A file that ends in .machine is a log from bin/many-machines, and adds that machine's use of its processor, disk and network.")
    int merge(@Parameters(paramLabel = "PART", arity = "1..*") List<Path> parts, @Mixin Destination report)
            throws IOException {
        List<Recording> recordings = new ArrayList<>();
        List<Path> machines = new ArrayList<>();
        for (Path part : parts) {
            require(Files.isRegularFile(part), "there is no file " + part);
            if (part.toString().endsWith(".machine")) {
                machines.add(part);
            } else {
                recordings.add(JsonReport.read(part));
            }
        }
        require(!recordings.isEmpty(), "give at least one runner's report");
        report.prepare();
        Recording all = Merger.merge(recordings);
        for (Path log : machines) {
            MachineSeries machine =
                    MachineSeries.read(log, Instant.parse(all.setup().startedAt()));
            all = Merger.withMachine(all, span -> machine.between(span.start(), span.end()));
        }
        return report.write(all, out());
    }

    private PrintWriter out() {
        return command.commandLine().getOut();
    }
}
