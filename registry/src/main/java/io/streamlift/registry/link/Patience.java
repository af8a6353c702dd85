package io.streamlift.registry.link;

/**
 * How soon a node presses a registry that is silent. Each question costs a member as much as a heartbeat, and each new connection far
 * more, so thousands of impatient nodes would keep a slow registry from ever catching up.
 *
 * @param doubtMillis a member that has owed an answer for this long is asked for a sign of life
 * @param deadMillis after this long it is given up on. It stays well below the five seconds after which a node is down
 * @param searchGapMillis while no leader is known, how often every member is asked whether it leads
 */
record Patience(long doubtMillis, long deadMillis, long searchGapMillis) {
    static Patience amongNodes(int nodes) {
        long deadMillis = Math.clamp(nodes / 2, 1_000, 2_500);
        return new Patience(deadMillis / 4, deadMillis, Math.clamp(nodes / 10, 100, 500));
    }
}
