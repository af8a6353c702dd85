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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The retired nodes of which a directory is shown to have all that they acknowledged. One that merely reaches its node's last heartbeat
 * may be a copy from any time after that.
 */
final class LastDisks {
    private final Session session;
    private final Consumer<String> warnings;
    private final Map<Integer, LastWord> reached = new HashMap<>();
    private final Map<Integer, LastWord> words = new ConcurrentHashMap<>();

    /** Gives each directory the events that its node's witnesses hold, as a start on it would. Nothing may be reading them yet. */
    LastDisks(Session session, ClusterStatus status, List<OldDirectory> directories, Consumer<String> warnings) {
        this.session = session;
        this.warnings = warnings;
        for (OldDirectory directory : directories) {
            int shownId = directory.identity().isEmpty() ? directory.idShownByReplicas() : NodeList.NOBODY;
            status.nodes().stream()
                    .filter(node -> node.info().state() == NodeInfo.State.RETIRED)
                    .filter(node -> directory.isOf(node) || node.info().id() == shownId)
                    .forEach(node -> examine(directory, node.info().id()));
        }
    }

    /** Whether that holds of the member, for the streams of that quorum. */
    boolean hasAllOf(int member, NodeList quorum) {
        LastWord word = reached.get(member);
        return word != null && (quorum.size() == 1 || word.coversReplicated());
    }

    /** Whether a member's disk was yet to be proven by another, which has been retired instead. */
    boolean wasLeftUnproven(int member, NodeList retired) {
        return retired.count(id -> lastWordOf(id).unprovenPeers().contains(member)) > 0;
    }

    private LastWord lastWordOf(int node) {
        return words.computeIfAbsent(
                node,
                _ -> session.ask(new AdminRequest.GetLastWord(node), RegistryReply.class) instanceof LastWord word
                        ? word
                        : LastWord.unknown(node, NodeList.EMPTY));
    }

    private void examine(OldDirectory directory, int node) {
        LastWord word = lastWordOf(node);
        if (takeBackEvents(directory, word) && reaches(directory, word.end())) {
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
                && directory.identity().stream().allMatch(identity -> identity.boot() == end.boot());
    }
}
