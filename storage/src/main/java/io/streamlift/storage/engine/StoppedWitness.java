package io.streamlift.storage.engine;

import io.streamlift.storage.WitnessStatement;
import io.streamlift.storage.file.Folder;
import java.util.List;

/** What a directory on which no node runs had witnessed of other nodes. Its file may lack the last statements, which its journal has. */
public final class StoppedWitness {
    private final WitnessTable table = new WitnessTable();

    public StoppedWitness(Folder folder) {
        new MirroredFile(folder, WitnessStore.FILE).read(table::merge);
    }

    /** Takes a batch of the journal that {@linkplain WitnessStore#isStatement is a statement}. */
    public void replay(byte[] batch) {
        var _ = table.raise(WitnessStore.statementIn(batch));
    }

    public List<WitnessStatement> statements() {
        return table.statements();
    }
}
