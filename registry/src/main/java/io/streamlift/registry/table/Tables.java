package io.streamlift.registry.table;

import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.List;

/** All of the registry's tables, over one store. */
public final class Tables {
    public static final List<Family> FAMILIES =
            List.of(RecordTable.RECORDS, RecordTable.BY_NODE, DropTable.DROPS, Meta.FAMILY);

    public final Meta meta;
    public final Globals globals;
    public final LeaderEpochs history;
    public final NodeTable nodes;
    public final RecordTable records;
    public final DropTable drops;
    public final TokenTable tokens;
    public final CertificateTable certificates;
    public final TicketTable tickets;
    public final MetadataTable metadata;
    public final RetentionDefaultTable retentionDefaults;
    public final FactorDefaultTable factorDefaults;
    public final AuditTable audit;
    public final BackupTable backups;

    /** Those that have been restored from another cluster's backup since the last reset of subscribers. */
    public final RestoredPrefixes restoredPrefixes;

    /** Those under which a restore from another cluster has begun and not ended. */
    public final RestoredPrefixes restoringPrefixes;

    public final FeedTable feed;
    public final InternalFactorTable internalFactor;
    public final RebuildTable rebuild;

    /** How many records there are of each shape. */
    public final RecordCounts census;

    private final Writes writes;

    public Tables(KeyValueStore store) {
        writes = new Writes(store);
        meta = new Meta(store, writes);
        globals = new Globals(meta);
        history = new LeaderEpochs(meta, globals);
        nodes = new NodeTable(meta, globals);
        census = new RecordCounts(meta, Meta.key(Meta.Kind.CENSUS, 0));
        records = new RecordTable(store, writes, meta, MovingRows.LIMIT);
        census.forEach((shape, _) -> records.noteQuorum(shape.quorum()));
        drops = new DropTable(store, writes, meta, nodes, records);
        tokens = new TokenTable(meta);
        certificates = new CertificateTable(meta);
        tickets = new TicketTable(meta);
        metadata = new MetadataTable(meta, globals);
        retentionDefaults = new RetentionDefaultTable(meta, globals);
        factorDefaults = new FactorDefaultTable(meta, globals);
        audit = new AuditTable(meta);
        backups = new BackupTable(meta);
        restoredPrefixes = new RestoredPrefixes(meta, Meta.Kind.RESTORED_PREFIXES);
        restoringPrefixes = new RestoredPrefixes(meta, Meta.Kind.RESTORING_PREFIXES);
        feed = new FeedTable(meta);
        internalFactor = new InternalFactorTable(meta);
        rebuild = new RebuildTable(meta);
    }

    /** Ends a command: writes everything it changed. */
    public void commit() {
        records.save();
        nodes.save();
        census.save();
        drops.save();
        globals.save();
        writes.commit();
        records.committed();
        drops.committed();
    }
}
