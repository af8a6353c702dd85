package io.streamlift.cli.cluster;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.RegistrySession;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.MemberProcess;
import io.streamlift.protocol.registry.RegistryReply;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "vouch",
        header = "Say that no disk has been restored, so that nothing waits for a dead machine.",
        description = {
            "After a reboot, a node or a registry member cannot tell that its data directory is not an old copy, so it waits for the"
                    + " peers that could. If one of those stays down, this command gives your word instead. Everything that has a majority"
                    + " then serves, and repair replaces the absent copies. It works on any cluster, and not only on one on this machine.",
            "%nIt covers the processes that are running or waiting to start, and no later start. If one of them does run on a directory"
                    + " from a backup or a snapshot, streams can go on without acknowledged events. A member that returns with those saves"
                    + " them, and 'node list' counts its files."
        },
        footer = {
            "%nExamples:",
            "  streamlift cluster vouch --connect 10.0.1.1:7400",
            "  streamlift cluster vouch --registry 10.0.0.1:7300,10.0.0.2:7300,10.0.0.3:7300 --tls certs/n1"
        })
final class VouchCommand implements Callable<Integer> {
    /** Nodes that have been waiting for the registry find its new leader within this time, and can be vouched for only then. */
    private static final Duration NODES_ARRIVE = Duration.ofSeconds(2);

    private static final Duration PAUSE = Duration.ofMillis(250);

    record Result(List<String> members, String message) {}

    @Option(
            names = "--registry",
            split = ",",
            paramLabel = "HOST:PORT",
            description =
                    "If no node serves: ask these members of the registry instead. List them all. On a secured cluster, give --tls the directory of a node.")
    @Nullable
    List<String> registry;

    @Mixin
    Target target;

    @Mixin
    Output output;

    @Override
    public Integer call() throws InterruptedException {
        RegistrySession direct =
                registry == null ? target.connectToLocalRegistry() : target.connectToRegistry(registry);
        if (direct != null) {
            try (direct) {
                vouch(direct::ask, () -> direct.change(new AdminRequest.VouchForNodes()));
            }
            return 0;
        }
        try (Session session = target.connect()) {
            vouch(
                    request -> askThroughNode(session, request),
                    () -> session.ask(new AdminRequest.VouchForNodes(), RegistryReply.Done.class));
        }
        return 0;
    }

    private void vouch(Function<AdminRequest, RegistryReply> askMembers, Supplier<RegistryReply> vouchForNodes)
            throws InterruptedException {
        List<String> members = vouchForMembers(askMembers);
        String ofMembers =
                members.isEmpty() ? "" : "vouched for the registry members " + String.join(", ", members) + "; ";
        RegistryReply reply = vouchForNodes.get();
        long endNanos = System.nanoTime() + NODES_ARRIVE.toNanos();
        while (!members.isEmpty() && System.nanoTime() - endNanos < 0) {
            Thread.sleep(PAUSE);
            reply = vouchForNodes.get();
        }
        String message = ofMembers + ((RegistryReply.Done) reply).message();
        output.print(new Result(members, message), message);
    }

    /**
     * Asks until some member votes and each that waits has the word, and returns the names of those. Processes are named one by one, so
     * that a request which is held up covers none that starts meanwhile.
     */
    private List<String> vouchForMembers(Function<AdminRequest, RegistryReply> ask) throws InterruptedException {
        long dueNanos = System.nanoTime() + target.timeout().toNanos();
        Set<Long> named = new HashSet<>();
        Set<String> vouched = new TreeSet<>();
        while (true) {
            List<MemberProcess> answers = ask.apply(new AdminRequest.VouchForMembers(List.copyOf(named)))
                            instanceof RegistryReply.Members reply
                    ? reply.members()
                    : List.of();
            answers.stream()
                    .filter(member -> named.contains(member.process()))
                    .forEach(member -> vouched.add(member.name()));
            List<MemberProcess> waiting = answers.stream()
                    .filter(member -> !member.obstacle().isEmpty())
                    .toList();
            if (named.addAll(waiting.stream().map(MemberProcess::process).toList())) {
                continue;
            }
            if (waiting.size() < answers.size()) {
                return List.copyOf(vouched);
            }
            if (System.nanoTime() - dueNanos >= 0) {
                throw new IllegalStateException(
                        waiting.isEmpty()
                                ? "no member of the registry answers. Start them first; on a secured cluster, check --tls"
                                : "member '" + waiting.getFirst().name()
                                        + "' has been vouched for, and still does not vote: "
                                        + waiting.getFirst().obstacle());
            }
            Thread.sleep(PAUSE);
        }
    }

    private static RegistryReply askThroughNode(Session session, AdminRequest request) {
        try {
            return session.ask(request, RegistryReply.Members.class);
        } catch (StreamliftException e) {
            throw new IllegalStateException(
                    e.getMessage() + ". If no node serves, list the registry's members in --registry", e);
        }
    }
}
