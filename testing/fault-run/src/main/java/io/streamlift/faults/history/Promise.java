package io.streamlift.faults.history;

/** What a violation breaks. The numbered ones are those of docs/reference/guarantees.md; testing/fault-run/README.md explains them all. */
public enum Promise {
    P1("acknowledged events are never lost, reordered or split"),
    P2("reads are gap-free, committed and fresh"),
    P3("one winner for each position, and conflicts from committed state"),
    P4("a promotion delays an append by at most 2 s"),
    P5("an old or empty disk catches up before it votes or answers"),
    P6("a retry is stored once and gets its first answer"),
    P7("a subscriber gets every event once, in order, or an error"),
    P8("what was deleted is never shown again, and nothing else goes"),
    P10("a group of the feed is told of every event and deletion, in each stream's order, and of no other"),
    P11("an erased event's content is never shown again, and no other event is erased"),
    ACCESS("a token allows what it grants and no more, until it is revoked"),
    REFUSAL("an append that was turned down is not stored"),
    LOSS("a stream is lost only with a disk, and only at factor 1 or 2"),
    AVAILABILITY("settled streams go on without a minority, and without the registry"),
    RECOVERY("once faults end, everything works again by itself"),
    WAVES("a wave or a drain that is done has brought its streams to its goal"),
    SAFE("once a node is called safe to restart, no replicated stream needs it"),
    PROVEN("once a node is called proven, its streams can do without any other member"),
    HEALTHY("once the cluster is called healthy, it can do without any one process"),
    WAITING("the streams that are listed and counted as waiting are those that wait"),
    LOST("the streams that are listed as lost are those that answer so"),
    BACKUP("a backup of replicated streams gives back all that was acknowledged before it began"),
    PROCESSES("a process with a sound disk keeps running, and keeps its identity"),
    RECORD("the run reached its end, and read over 90% of its streams back whole");

    private final String summary;

    Promise(String summary) {
        this.summary = summary;
    }

    public String summary() {
        return summary;
    }
}
