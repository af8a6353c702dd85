package io.streamlift.sim.cluster;

import io.streamlift.node.host.SavedCopies;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** A machine's files of saved copies. A write takes a while, and is lost if its process ends meanwhile. */
public final class SimSavedCopies implements SavedCopies {
    private static final Duration WRITE = Duration.ofMillis(20);

    private final SimNode machine;
    private final Map<Name, List<StoredEvent>> drafts = new HashMap<>();
    private final Map<Name, List<StoredEvent>> files = new LinkedHashMap<>();
    private boolean failing;

    SimSavedCopies(SimNode machine) {
        this.machine = machine;
    }

    @Override
    public void write(Part part, Consumer<Boolean> done) {
        Life writer = machine.life();
        machine.cluster.world().after(WRITE, () -> {
            if (!Objects.equals(writer, machine.life())) {
                return;
            }
            if (!failing) {
                store(part);
            }
            done.accept(!failing);
        });
    }

    private void store(Part part) {
        if (part.isFirst()) {
            drafts.put(part.name(), new ArrayList<>());
        }
        List<StoredEvent> draft = Objects.requireNonNull(drafts.get(part.name()));
        draft.addAll(part.events().toEvents(part.firstPosition()));
        if (part.isLast()) {
            machine.cluster.world().note(machine, "has saved " + draft.size() + " events of " + describe(part.name()));
            files.put(part.name(), draft);
            drafts.remove(part.name());
        }
    }

    @Override
    public String describe(Name name) {
        return name.stream() + "-" + name.epoch();
    }

    @Override
    public int count() {
        return files.size();
    }

    /** Makes every write fail, as on a full disk, or ends that. */
    public void setFailing(boolean fails) {
        failing = fails;
    }

    /** The events of all the stream's files. */
    public List<StoredEvent> of(StreamName stream) {
        return files.entrySet().stream()
                .filter(file -> file.getKey().stream().equals(stream))
                .flatMap(file -> file.getValue().stream())
                .toList();
    }
}
