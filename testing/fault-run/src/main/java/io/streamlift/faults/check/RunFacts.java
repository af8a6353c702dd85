package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Began;
import io.streamlift.faults.history.Entry.Harm;
import io.streamlift.faults.history.Entry.Span;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What the checks of a stream need to know about the whole run. */
record RunFacts(
        boolean timed,
        boolean extended,
        List<Harm> harms,
        UnmeasuredTime unmeasured,
        NavigableMap<Long, Span> spans,
        NavigableMap<Long, String> episodes,
        List<Entry.GroupBegan> groups,
        Set<Integer> awaitedGroups) {
    static RunFacts of(History run) {
        NavigableMap<Long, Span> spans = new TreeMap<>();
        run.all(Span.class).forEach(span -> spans.put(span.start(), span));
        NavigableMap<Long, String> episodes = new TreeMap<>();
        run.all(Entry.Note.class).stream()
                .filter(note -> note.topic().equals("episode"))
                .forEach(note -> episodes.put(note.end(), note.text()));
        return new RunFacts(
                run.all(Began.class).stream().anyMatch(Began::timed),
                !run.all(Entry.Extended.class).isEmpty(),
                run.all(Harm.class),
                new UnmeasuredTime(
                        episodes, spans.values(), run.all(Entry.Downtime.class), run.all(Entry.Hindered.class)),
                spans,
                episodes,
                run.all(Entry.GroupBegan.class),
                run.all(Entry.GroupEnded.class).stream()
                        .map(Entry.GroupEnded::group)
                        .collect(Collectors.toSet()));
    }

    List<Entry.GroupBegan> groupsOf(String stream) {
        return groups.stream()
                .filter(group -> stream.startsWith(group.prefix()))
                .toList();
    }

    /** On a machine that is too busy for a timed run, one node's restart holds up the others too. */
    UnmeasuredTime unmeasuredOf(History stream) {
        return timed ? unmeasured.of(stream.all(Entry.Placed.class)) : unmeasured;
    }

    /** Disks are harmed one at a time, with a repair between, so a quorum of three or more has no excuse. */
    boolean excusesLoss(List<Integer> quorum, long time) {
        return quorum.size() <= 2
                && harms.stream().anyMatch(harm -> harm.end() <= time && quorum.contains(harm.node()));
    }

    /** Whether the span's fault was to the registry, or to a node's link to it, and left every node running. */
    boolean harmsOnlyTheRegistry(Span span) {
        Map.Entry<Long, String> episode = episodes.floorEntry(span.start());
        return !span.calm() && episode != null && episode.getValue().contains("REGISTRY");
    }

    /** Whether the span's fault was to the registry's leader, whom the other members replace. */
    boolean harmsOnlyTheRegistrysLeader(Span span) {
        Map.Entry<Long, String> episode = episodes.floorEntry(span.start());
        return episode != null && episode.getValue().contains("REGISTRY_LEADER");
    }

    Optional<Span> spanAt(long time) {
        return Optional.ofNullable(spans.floorEntry(time))
                .map(Map.Entry::getValue)
                .filter(span -> time < span.end());
    }
}
