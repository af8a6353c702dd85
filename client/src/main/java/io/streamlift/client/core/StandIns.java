package io.streamlift.client.core;

import io.streamlift.protocol.cluster.NodeList;

/**
 * Chooses the member that a call asks before its stream's leader, if that is late or demoted. The member takes the stream over if
 * a majority agrees, and otherwise sends the call back. So a client's opinion alone deposes nobody.
 */
final class StandIns {
    private final Links links;

    StandIns(Links links) {
        this.links = links;
    }

    /** The member to ask in place of that usable leader, or {@link NodeList#NOBODY}. */
    int choose(int leader, StreamCall call) {
        Link link = links.existing(leader);
        if (link == null
                || !(link.isLate() || (link.detours.isDemoted() && !call.route.hadFewCopies()))
                || call.toldOfLeader
                || !mayTakeOver(leader, call)) {
            return NodeList.NOBODY;
        }
        int member = links.likelyMembersOf(call)
                .first(node -> node != leader
                        && !call.tried.contains(node)
                        && isPrompt(node)
                        && (link.isLate() || !isDemoted(node)));
        if (member == NodeList.NOBODY) {
            return member;
        }
        if (link.isLate()) {
            // The member may still hear it, and then only a relay will do.
            link.paths.want();
            call.insist = true;
            return member;
        }
        // Its pongs tell when it is restored.
        link.callSent();
        if (call.passedDemoted != leader && !link.detours.takeTurn()) {
            return NodeList.NOBODY;
        }
        call.passedDemoted = leader;
        return member;
    }

    /** Whether the call may leave that node for a majority without it. A change of retention stays, since a second attempt costs more. */
    boolean mayTakeOver(int leader, StreamCall call) {
        return call.mayBeServedElsewhere()
                && !(call instanceof RetainCall)
                && !call.awaitsCreation
                && links.likelyMembersOf(call).majority(node -> node != leader && isPrompt(node));
    }

    void served(StreamCall call, int node) {
        if (call.passedDemoted != NodeList.NOBODY) {
            links.to(call.passedDemoted).detours.ended(node == call.passedDemoted);
            call.passedDemoted = NodeList.NOBODY;
        }
    }

    boolean isDemoted(int node) {
        Link link = links.existing(node);
        return link != null && link.detours.isDemoted();
    }

    private boolean isPrompt(int node) {
        Link link = links.existing(node);
        return links.isUsable(node) && (link == null || !link.isLate());
    }
}
