package io.streamlift.cli.cluster;

import io.streamlift.cli.rebuild.RebuildCommand;
import io.streamlift.cli.rebuild.RegistryExportCommand;
import io.streamlift.cli.serve.RunRegistryCommand;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "registry",
        header = "Run a member of the registry, look after its membership, or rebuild it.",
        description = "The registry is three or five processes that record where each stream lives. While it has no"
                + " majority, appends and reads go on; only new streams, moves and the starting of nodes wait.",
        subcommands = {RunRegistryCommand.class, RegistryExportCommand.class, RebuildCommand.class})
public final class RegistryCommand {
    private static final long POLL_MILLIS = 500;

    @Command(header = "List the members, and say which leads.")
    void members(@Mixin Target target, @Mixin Output output) {
        List<ClusterStatus.MemberStatus> members = target.ask(new AdminRequest.Status(), RegistryReply.Cluster.class)
                .status()
                .members();
        output.print(
                Map.of("members", members),
                Output.table(
                        "NAME,ADDRESS,STATE",
                        members,
                        member -> List.of(member.name(), member.address(), stateOf(member))));
    }

    @Command(header = "Let a member of a new name join when it is started.")
    void add(@Parameters(paramLabel = "NAME") String name, @Mixin Target target, @Mixin Output output) {
        RegistryReply.Done done = target.ask(new AdminRequest.AddMember(name), RegistryReply.Done.class);
        output.print(done, done.message());
    }

    @Command(header = "Take a member out for good.")
    void remove(@Parameters(paramLabel = "NAME") String name, @Mixin Target target, @Mixin Output output) {
        RegistryReply.Done done = target.ask(new AdminRequest.RemoveMember(name), RegistryReply.Done.class);
        output.print(done, done.message());
    }

    @Command(
            header = "Swap a member for one of another name.",
            description = "Lets NEW join, waits until you have started it and it votes, and only then removes OLD. To"
                    + " keep the name, no command is needed: stop the member, and run one of that name on an empty"
                    + " directory.")
    void replace(
            @Parameters(paramLabel = "OLD") String old,
            @Parameters(paramLabel = "NEW") String successor,
            @Mixin Target target,
            @Mixin Output output)
            throws InterruptedException {
        try (Session session = target.connect()) {
            if (old.equals(successor)
                    || session.status().members().stream()
                            .noneMatch(member -> member.name().equals(old))) {
                throw new IllegalArgumentException("OLD must be a member, and NEW another name");
            }
            if (!votes(session, successor)) {
                RegistryReply.Done allowed =
                        session.ask(new AdminRequest.AddMember(successor), RegistryReply.Done.class);
                output.print(allowed, allowed.message());
            }
            while (!votes(session, successor)) {
                Thread.sleep(POLL_MILLIS);
            }
            RegistryReply.Done removed = session.ask(new AdminRequest.RemoveMember(old), RegistryReply.Done.class);
            output.print(removed, removed.message());
        }
    }

    private static boolean votes(Session session, String name) {
        return session.status().members().stream()
                .anyMatch(member -> member.up() && member.name().equals(name));
    }

    private static String stateOf(ClusterStatus.MemberStatus member) {
        if (member.leader()) {
            return "leading";
        }
        return member.up() ? "up" : "down";
    }
}
