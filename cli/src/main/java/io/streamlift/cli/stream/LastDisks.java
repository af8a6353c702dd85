package io.streamlift.cli.stream;

import io.streamlift.cli.session.Session;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.node.log.StreamRun;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.LastWord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The retired nodes of which a directory is shown to have all that they acknowledged. One that merely reaches its node's last heartbeat
 * may be a copy from any time after that.
 */
final class LastDisks {
    private final Session session;
    private final Consumer<String> warnings;
    private final Map<Integer, LastWord> reached = new HashMap<>();

    /** Gives each directory the events that its node's witnesses hold, as a start on it would. Nothing may be reading them yet. */
    LastDisks(Session session, ClusterStatus status, List<OldDirectory> directories, Consumer<String> warnings) {
        this.session = session;
        this.warnings = warnings;
        for (OldDirectory directory : directories) {
            status.nodes().stream()
                    .filter(node -> node.info().state() == NodeInfo.State.RETIRED && directory.isOf(node))
                    .forEach(node -> examine(directory, node.info().id()));
        }
    }

    /** Whether that holds of the member, for the streams of that quorum. */
    boolean hasAllOf(int member, NodeList quorum) {
        LastWord word = reached.get(member);
        return word != null && (quorum.size() == 1 || word.coversReplicated());
    }

    private void examine(OldDirectory directory, int node) {
        if (session.ask(new AdminRequest.GetLastWord(node), RegistryReply.class) instanceof LastWord word
                && takeBackEvents(directory, word)
                && reaches(directory, word.end())) {
            reached.put(node, word);
        }
    }

    /** Says whether every witness has answered. */
    private boolean takeBackEvents(OldDirectory directory, LastWord word) {
        List<StreamRun> runs = new ArrayList<>();
        boolean allAnswered = true;
        for (int witness : word.witnesses().stream().toArray()) {
            try {
                var held = BlockingClient.await(
                        session.client().readHeldEvents(witness, word.end().node()));
                runs.addAll(StreamRun.readAll(held.runs()));
            } catch (StreamliftException e) {
                warnings.accept("A witness may hold events that " + directory.path() + " lacks, and did not answer: "
                        + e.getMessage());
                allAnswered = false;
            }
        }
        runs.sort(Comparator.comparingLong(each -> each.run().firstPosition()));
        runs.forEach(directory.salvage()::takeBack);
        return allAnswered;
    }

    private static boolean reaches(OldDirectory directory, DiskWatermark end) {
        return directory.journalEnd() >= end.position()
                && directory.identity().orElseThrow().boot() == end.boot();
    }
}
