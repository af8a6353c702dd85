package io.streamlift.node.peer;

/**
 * How a shard is coping, as it tells those who give it background work.
 *
 * @param permille roughly how many in a thousand of its latest appends waited longer than they should have
 * @param sources how many nodes have lately been copying to it
 */
public record StrainReport(int permille, int sources) {
    public static final StrainReport NONE = new StrainReport(0, 0);
}
