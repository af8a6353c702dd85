package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest.ConfirmReset;
import io.streamlift.protocol.registry.AdminRequest.GetRecoveryWait;
import io.streamlift.protocol.registry.AdminRequest.GetWitnessedPosition;
import io.streamlift.protocol.registry.AdminRequest.ListAwaitingReset;
import io.streamlift.protocol.registry.NodeRequest.CheckedRecovery;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;

/** The requests around a forced recovery, from 160. */
final class RecoveryCodec {
    private RecoveryCodec() {}

    static void addTo(Union<RegistryRequest> codec) {
        codec.add(
                160,
                CheckedRecovery.class,
                in -> new CheckedRecovery(AdminRequestCodec.readRecover(in), in.varlong(), in.varlong(), in.varlong()),
                RecoveryCodec::writeChecked);
        codec.addLater(
                169,
                CheckedRecovery.class,
                checked -> checked.endBoot() != 0,
                in -> new CheckedRecovery(
                        AdminRequestCodec.readRecover(in), in.varlong(), in.varlong(), in.varlong(), in.fixed32()),
                (checked, out) -> {
                    writeChecked(checked, out);
                    out.fixed32(checked.endBoot());
                });
        codec.addLater(
                124,
                CheckedRecovery.class,
                checked -> !checked.actor().equals(Actor.DIRECT),
                in -> new CheckedRecovery(
                        AdminRequestCodec.readRecover(in),
                        in.varlong(),
                        in.varlong(),
                        in.varlong(),
                        in.fixed32(),
                        Actor.read(in)),
                (checked, out) -> {
                    writeChecked(checked, out);
                    out.fixed32(checked.endBoot());
                    checked.actor().write(out);
                });
        codec.add(
                21,
                AdminRequest.MergeLateRecord.class,
                in -> new AdminRequest.MergeLateRecord(StreamName.read(in), StreamRecord.read(in)),
                (merge, out) -> {
                    merge.stream().write(out);
                    merge.found().write(out);
                });
        codec.add(
                161,
                GetRecoveryWait.class,
                in -> new GetRecoveryWait(StreamName.read(in)),
                (get, out) -> get.stream().write(out));
        codec.add(
                10,
                AdminRequest.GetLastExclusion.class,
                in -> new AdminRequest.GetLastExclusion(StreamName.read(in)),
                (get, out) -> get.stream().write(out));
        codec.add(
                11,
                AdminRequest.NoteUnfinished.class,
                in -> new AdminRequest.NoteUnfinished(in.list(StreamName::read), in.bool()),
                (note, out) -> {
                    out.list(note.streams(), StreamName::write);
                    out.bool(note.areUnfinished());
                });
        codec.add(
                162,
                ListAwaitingReset.class,
                in -> new ListAwaitingReset(Optionals.readName(in), in.fixed32()),
                (list, out) -> {
                    Optionals.writeName(list.after(), out);
                    out.fixed32(list.limit());
                });
        codec.add(
                163, ConfirmReset.class, in -> new ConfirmReset(StreamName.read(in), in.fixed32()), (confirm, out) -> {
                    confirm.stream().write(out);
                    out.fixed32(confirm.recoveryEpoch());
                });
        codec.add(
                186,
                AdminRequest.MarkRestored.class,
                in -> new AdminRequest.MarkRestored(in.string()),
                (mark, out) -> out.string(mark.prefix()));
        codec.add(
                125,
                AdminRequest.NoteRestore.class,
                in -> new AdminRequest.NoteRestore(in.string(), in.string()),
                (note, out) -> {
                    out.string(note.savedPrefix());
                    out.string(note.newPrefix());
                });
        codec.add(187, AdminRequest.UnmarkRestored.class, in -> new AdminRequest.UnmarkRestored(), (unmark, out) -> {});
        codec.add(
                189,
                AdminRequest.MarkSalvage.class,
                in -> new AdminRequest.MarkSalvage(in.string(), in.bool()),
                (mark, out) -> {
                    out.string(mark.prefix());
                    out.bool(mark.isUnderWay());
                });
        codec.add(
                188,
                AdminRequest.RecordRestore.class,
                in -> new AdminRequest.RecordRestore(
                        StreamName.read(in), in.fixed32(), in.bool() ? ForcedRecovery.read(in) : ForcedRecovery.NONE),
                (record, out) -> {
                    record.stream().write(out);
                    out.fixed32(record.epoch());
                    out.bool(record.restore().epoch() != 0);
                    if (record.restore().epoch() != 0) {
                        record.restore().write(out);
                    }
                });
        codec.add(
                164,
                GetWitnessedPosition.class,
                in -> new GetWitnessedPosition(in.fixed32()),
                (get, out) -> out.fixed32(get.node()));
        codec.add(
                159,
                AdminRequest.GetAgeClock.class,
                in -> new AdminRequest.GetAgeClock(new NodeRequest.GetClock(in.varint(), in.uuid())),
                (get, out) -> {
                    out.varint(get.question().node());
                    out.uuid(get.question().token());
                });
        codec.add(
                165,
                AdminRequest.CheckReturnedDisk.class,
                in -> new AdminRequest.CheckReturnedDisk(DiskWatermark.read(in)),
                (check, out) -> check.disk().write(out));
        codec.add(
                168,
                AdminRequest.GetLastWord.class,
                in -> new AdminRequest.GetLastWord(in.fixed32()),
                (get, out) -> out.fixed32(get.node()));
    }

    private static void writeChecked(CheckedRecovery checked, WireWriter out) {
        AdminRequestCodec.writeRecover(checked.recovery(), out);
        out.varint(checked.agedViewVersion());
        out.varint(checked.committedEnd());
        out.varint(checked.ownedEnd());
    }
}
