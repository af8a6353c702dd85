package io.streamlift.protocol.registry;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.access.TokenLimits;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.registry.AdminRequest.AddMember;
import io.streamlift.protocol.registry.AdminRequest.CancelWave;
import io.streamlift.protocol.registry.AdminRequest.CheckRestart;
import io.streamlift.protocol.registry.AdminRequest.CountUnreachable;
import io.streamlift.protocol.registry.AdminRequest.CreateStreams;
import io.streamlift.protocol.registry.AdminRequest.CreateToken;
import io.streamlift.protocol.registry.AdminRequest.Describe;
import io.streamlift.protocol.registry.AdminRequest.Drain;
import io.streamlift.protocol.registry.AdminRequest.DryRun;
import io.streamlift.protocol.registry.AdminRequest.Explain;
import io.streamlift.protocol.registry.AdminRequest.FindMetadata;
import io.streamlift.protocol.registry.AdminRequest.GetActivity;
import io.streamlift.protocol.registry.AdminRequest.GetMetadata;
import io.streamlift.protocol.registry.AdminRequest.GetWave;
import io.streamlift.protocol.registry.AdminRequest.ListByPrefix;
import io.streamlift.protocol.registry.AdminRequest.ListPending;
import io.streamlift.protocol.registry.AdminRequest.ListStreams;
import io.streamlift.protocol.registry.AdminRequest.ListStreamsOn;
import io.streamlift.protocol.registry.AdminRequest.ListTokens;
import io.streamlift.protocol.registry.AdminRequest.ListWaves;
import io.streamlift.protocol.registry.AdminRequest.Ordered;
import io.streamlift.protocol.registry.AdminRequest.PauseWave;
import io.streamlift.protocol.registry.AdminRequest.ProbePeers;
import io.streamlift.protocol.registry.AdminRequest.Rebalance;
import io.streamlift.protocol.registry.AdminRequest.Recover;
import io.streamlift.protocol.registry.AdminRequest.RemoveMember;
import io.streamlift.protocol.registry.AdminRequest.ResumeWave;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.AdminRequest.RevokeToken;
import io.streamlift.protocol.registry.AdminRequest.Sequenced;
import io.streamlift.protocol.registry.AdminRequest.SetDefaultFactor;
import io.streamlift.protocol.registry.AdminRequest.SetGracePeriod;
import io.streamlift.protocol.registry.AdminRequest.SetWaveCap;
import io.streamlift.protocol.registry.AdminRequest.StartWave;
import io.streamlift.protocol.registry.AdminRequest.Status;
import io.streamlift.protocol.registry.AdminRequest.Undrain;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/** Requests from 32. Numbers travel at fixed width, so that a negative one is rejected with a sentence. */
final class AdminRequestCodec {
    /** Set in the epoch of a recovery that names a boot. Those in a log from an earlier version do not. */
    private static final int HAS_BOOT = Integer.MIN_VALUE;

    /** Likewise, set in the boot of one that says where its copy ends. */
    private static final long HAS_END = 1L << 31;

    /** Is set in the same number. */
    private static final long LOSES_IDS = 1L << 32;

    private static final long IS_WHOLE = 2 * LOSES_IDS;

    private static final int FORCE = 1;
    private static final int ACCEPT_DATA_LOSS = 2;

    private AdminRequestCodec() {}

    static void addTo(Union<RegistryRequest> codec) {
        addPlain(codec);
        // What is inside has a codec of its own, so that a message cannot nest without bound.
        Union<RegistryRequest> inner = new Union<>();
        addPlain(inner);
        codec.add(110, Ordered.class, in -> new Ordered(Ticket.read(in), readSequenced(inner, in)), (ordered, out) -> {
            ordered.ticket().write(out);
            inner.write(ordered.change(), out);
        });
        codec.addLater(
                249,
                Ordered.class,
                ordered -> ordered.delegate() != 0,
                in -> new Ordered(Ticket.read(in), readSequenced(inner, in), in.fixed64()),
                (ordered, out) -> {
                    ordered.ticket().write(out);
                    inner.write(ordered.change(), out);
                    out.fixed64(ordered.delegate());
                });
    }

    private static Sequenced readSequenced(Union<RegistryRequest> codec, WireReader in) {
        if (codec.read(in) instanceof Sequenced change) {
            return change;
        }
        throw new MalformedException("that request takes no ticket");
    }

    private static void addPlain(Union<RegistryRequest> codec) {
        addCluster(codec);
        addWaves(codec);
        addStreams(codec);
        addTokens(codec);
        addFactorDefaults(codec);
        addBackups(codec);
    }

    private static void addCluster(Union<RegistryRequest> codec) {
        codec.add(32, Status.class, in -> new Status(), (status, out) -> {});
        codec.add(
                28, AdminRequest.CountSavedCopies.class, in -> new AdminRequest.CountSavedCopies(), (count, out) -> {});
        codec.add(
                210,
                AdminRequest.EnableFeed.class,
                in -> new AdminRequest.EnableFeed(in.fixed32(), in.fixed64()),
                (enable, out) -> {
                    out.fixed32(enable.partitions());
                    out.fixed64(enable.keepMillis());
                });
        codec.add(211, AdminRequest.DisableFeed.class, in -> new AdminRequest.DisableFeed(), (disable, out) -> {});
        codec.add(212, AdminRequest.GetFeed.class, in -> new AdminRequest.GetFeed(), (get, out) -> {});
        codec.add(141, CountUnreachable.class, in -> new CountUnreachable(), (count, out) -> {});
        codec.add(90, GetActivity.class, in -> new GetActivity(in.fixed32()), (get, out) -> out.fixed32(get.seconds()));
        codec.add(
                33,
                SetDefaultFactor.class,
                in -> new SetDefaultFactor(in.fixed32()),
                (set, out) -> out.fixed32(set.factor()));
        codec.add(
                34,
                SetGracePeriod.class,
                in -> new SetGracePeriod(in.fixed64()),
                (set, out) -> out.fixed64(set.millis()));
        codec.add(35, Retire.class, AdminRequestCodec::readRetire, (retire, out) -> {
            out.string(retire.node());
            out.u8((retire.force() ? FORCE : 0) | (retire.acceptDataLoss() ? ACCEPT_DATA_LOSS : 0));
            out.fixed64(retire.maxStreams());
        });
        codec.add(36, CheckRestart.class, in -> new CheckRestart(in.string(), in.varlong()), (ask, out) -> {
            out.string(ask.node());
            out.varint(ask.probe());
        });
        codec.add(100, ProbePeers.class, in -> new ProbePeers(in.string()), (ask, out) -> out.string(ask.node()));
        codec.add(130, AdminRequest.VouchForNodes.class, in -> new AdminRequest.VouchForNodes(), (vouch, out) -> {});
        codec.add(
                131,
                AdminRequest.VouchForMembers.class,
                in -> new AdminRequest.VouchForMembers(in.list(WireReader::fixed64)),
                (vouch, out) -> out.list(vouch.processes(), (process, to) -> to.fixed64(process)));
        codec.add(37, AddMember.class, in -> new AddMember(in.string()), (add, out) -> out.string(add.name()));
        codec.add(
                38,
                RemoveMember.class,
                in -> new RemoveMember(in.string()),
                (remove, out) -> out.string(remove.name()));
    }

    private static Retire readRetire(WireReader in) {
        String node = in.string();
        int flags = in.u8();
        if (flags > (FORCE | ACCEPT_DATA_LOSS)) {
            throw new MalformedException("unknown options " + flags + " of a retirement");
        }
        return new Retire(node, (flags & FORCE) != 0, (flags & ACCEPT_DATA_LOSS) != 0, in.fixed64());
    }

    private static void addWaves(Union<RegistryRequest> codec) {
        codec.add(48, StartWave.class, in -> new StartWave(in.uuid(), WaveSpec.read(in)), (start, out) -> {
            out.uuid(start.token());
            start.spec().write(out);
        });
        codec.add(49, DryRun.class, in -> new DryRun(WaveSpec.read(in), Optionals.readName(in)), (run, out) -> {
            run.spec().write(out);
            Optionals.writeName(run.after(), out);
        });
        codec.add(50, GetWave.class, in -> new GetWave(in.fixed64()), (get, out) -> out.fixed64(get.id()));
        codec.add(51, ListWaves.class, in -> new ListWaves(), (list, out) -> {});
        codec.add(
                231,
                AdminRequest.CountPastMoves.class,
                in -> new AdminRequest.CountPastMoves(in.fixed32()),
                (count, out) -> out.fixed32(count.seconds()));
        codec.add(
                102,
                AdminRequest.GetWaveAppends.class,
                in -> new AdminRequest.GetWaveAppends(in.fixed64()),
                (get, out) -> out.fixed64(get.id()));
        codec.add(230, AdminRequest.CountMoves.class, in -> new AdminRequest.CountMoves(), (count, out) -> {});
        codec.add(52, PauseWave.class, in -> new PauseWave(in.fixed64()), (pause, out) -> out.fixed64(pause.id()));
        codec.add(53, ResumeWave.class, in -> new ResumeWave(in.fixed64()), (resume, out) -> out.fixed64(resume.id()));
        codec.add(54, CancelWave.class, in -> new CancelWave(in.fixed64()), (cancel, out) -> out.fixed64(cancel.id()));
        codec.add(55, SetWaveCap.class, in -> new SetWaveCap(in.fixed64(), in.fixed64()), (set, out) -> {
            out.fixed64(set.id());
            out.fixed64(set.capBytesPerSecond());
        });
        codec.add(56, Drain.class, in -> new Drain(in.uuid(), in.string(), in.fixed64()), (drain, out) -> {
            out.uuid(drain.token());
            out.string(drain.node());
            out.fixed64(drain.capBytesPerSecond());
        });
        codec.add(
                201,
                AdminRequest.ConfirmStopped.class,
                in -> new AdminRequest.ConfirmStopped(in.varint()),
                (confirm, out) -> out.varint(confirm.node()));
        codec.add(203, AdminRequest.GetVersions.class, in -> new AdminRequest.GetVersions(), (get, out) -> {});
        codec.add(
                204,
                AdminRequest.FinalizeVersion.class,
                in -> new AdminRequest.FinalizeVersion(in.varint()),
                (raise, out) -> out.varint(raise.version()));
        codec.add(
                103,
                AdminRequest.SetMaintenance.class,
                in -> new AdminRequest.SetMaintenance(in.string(), in.fixed64()),
                (set, out) -> {
                    out.string(set.node());
                    out.fixed64(set.millis());
                });
        codec.add(213, AdminRequest.ListNearlyFull.class, in -> new AdminRequest.ListNearlyFull(), (list, out) -> {});
        codec.add(104, AdminRequest.ListMaintenance.class, in -> new AdminRequest.ListMaintenance(), (list, out) -> {});
        codec.add(170, Undrain.class, in -> new Undrain(in.string()), (undrain, out) -> out.string(undrain.node()));
        codec.add(57, Rebalance.class, in -> new Rebalance(in.uuid(), in.fixed64()), (rebalance, out) -> {
            out.uuid(rebalance.token());
            out.fixed64(rebalance.capBytesPerSecond());
        });
    }

    private static void addStreams(Union<RegistryRequest> codec) {
        codec.add(
                64,
                Describe.class,
                in -> new Describe(StreamName.read(in)),
                (describe, out) -> describe.stream().write(out));
        codec.add(
                150,
                GetMetadata.class,
                in -> new GetMetadata(StreamName.read(in), in.bool() ? in.uuid() : null),
                (get, out) -> {
                    get.stream().write(out);
                    Optionals.write(get.id(), out, (id, to) -> to.uuid(id));
                });
        codec.addLater(
                247,
                GetMetadata.class,
                get -> get.fromRevision() != GetMetadata.LATEST,
                in -> new GetMetadata(StreamName.read(in), in.bool() ? in.uuid() : null, in.fixed64()),
                (get, out) -> {
                    get.stream().write(out);
                    Optionals.write(get.id(), out, (id, to) -> to.uuid(id));
                    out.fixed64(get.fromRevision());
                });
        codec.add(
                65,
                ListStreams.class,
                in -> new ListStreams(in.oneOf(StreamCondition.values()), Optionals.readName(in), in.fixed32()),
                (list, out) -> {
                    out.u8(list.condition().ordinal());
                    Optionals.writeName(list.after(), out);
                    out.fixed32(list.limit());
                });
        codec.add(66, Recover.class, AdminRequestCodec::readRecover, AdminRequestCodec::writeRecover);
        codec.add(
                81,
                ListPending.class,
                in -> new ListPending(in.fixed64(), Optionals.readName(in), in.fixed32()),
                (list, out) -> {
                    out.fixed64(list.wave());
                    Optionals.writeName(list.after(), out);
                    out.fixed32(list.limit());
                });
        codec.add(
                82,
                Explain.class,
                in -> new Explain(in.list(StreamName::read)),
                (explain, out) -> out.list(explain.streams(), StreamName::write));
        codec.add(
                80,
                ListStreamsOn.class,
                in -> new ListStreamsOn(in.fixed32(), Optionals.readName(in), in.fixed32()),
                (list, out) -> {
                    out.fixed32(list.node());
                    Optionals.writeName(list.after(), out);
                    out.fixed32(list.limit());
                });
        codec.add(
                181,
                ListByPrefix.class,
                in -> new ListByPrefix(in.string(), Optionals.readName(in), in.fixed32(), in.bool()),
                (list, out) -> {
                    out.string(list.prefix());
                    Optionals.writeName(list.after(), out);
                    out.fixed32(list.limit());
                    out.bool(list.withHidden());
                });
        codec.add(
                182,
                CreateStreams.class,
                in -> new CreateStreams(in.list(NewStream::read)),
                (create, out) -> out.list(create.streams(), NewStream::write));
        codec.addLater(
                184,
                CreateStreams.class,
                create -> create.streams().stream().anyMatch(NewStream::hasRecovery),
                in -> new CreateStreams(in.list(NewStream::readWithRecovery)),
                (create, out) -> out.list(create.streams(), NewStream::writeWithRecovery));
        codec.add(
                185,
                AdminRequest.GetBackupFacts.class,
                in -> new AdminRequest.GetBackupFacts(in.list(StreamName::read)),
                (find, out) -> out.list(find.streams(), StreamName::write));
        codec.add(
                183,
                FindMetadata.class,
                in -> new FindMetadata(in.list(StreamName::read)),
                (find, out) -> out.list(find.streams(), StreamName::write));
    }

    private static void addFactorDefaults(Union<RegistryRequest> codec) {
        codec.add(
                114,
                AdminRequest.SetFactorDefault.class,
                in -> new AdminRequest.SetFactorDefault(FactorDefault.read(in)),
                (set, out) -> set.wanted().write(out));
        codec.add(
                115,
                AdminRequest.ListFactorDefaults.class,
                in -> new AdminRequest.ListFactorDefaults(),
                (list, out) -> {});
    }

    private static void addBackups(Union<RegistryRequest> codec) {
        codec.add(
                122,
                AdminRequest.ReportBackup.class,
                in -> new AdminRequest.ReportBackup(GoodBackup.read(in), in.fixed32(), in.fixed32()),
                (report, out) -> {
                    report.backup().write(out);
                    out.fixed32(report.part());
                    out.fixed32(report.parts());
                });
        codec.add(123, AdminRequest.ListBackups.class, in -> new AdminRequest.ListBackups(), (list, out) -> {});
    }

    private static void writeToken(CreateToken create, WireWriter out) {
        out.string(create.name());
        out.list(create.grants(), Grant::write);
        out.string(create.digest());
    }

    private static void addTokens(Union<RegistryRequest> codec) {
        codec.add(
                96,
                CreateToken.class,
                in -> new CreateToken(in.string(), in.list(Grant::read), in.string()),
                AdminRequestCodec::writeToken);
        codec.addLater(
                119,
                CreateToken.class,
                create -> create.lifetimeMillis() != 0,
                in -> new CreateToken(in.string(), in.list(Grant::read), in.string(), in.fixed64()),
                (create, out) -> {
                    writeToken(create, out);
                    out.fixed64(create.lifetimeMillis());
                });
        codec.add(
                97, RevokeToken.class, in -> new RevokeToken(in.fixed64()), (revoke, out) -> out.fixed64(revoke.id()));
        codec.add(
                111,
                AdminRequest.LimitToken.class,
                in -> new AdminRequest.LimitToken(in.fixed64(), TokenLimits.Change.read(in)),
                (limit, out) -> {
                    out.fixed64(limit.id());
                    limit.change().write(out);
                });
        codec.add(
                99,
                AdminRequest.RestoreToken.class,
                in -> new AdminRequest.RestoreToken(TokenInfo.read(in)),
                (restore, out) -> restore.token().write(out));
        codec.add(
                220,
                AdminRequest.SetRetentionDefault.class,
                in -> new AdminRequest.SetRetentionDefault(
                        RetentionDefault.read(in),
                        in.oneOf(AdminRequest.SetRetentionDefault.Action.values()),
                        in.fixed64()),
                (set, out) -> {
                    set.wanted().write(out);
                    out.u8(set.action().ordinal());
                    out.fixed64(set.expectedVersion());
                });
        codec.add(
                221,
                AdminRequest.ListRetentionDefaults.class,
                in -> new AdminRequest.ListRetentionDefaults(false),
                (list, out) -> {});
        codec.addLater(
                227,
                AdminRequest.ListRetentionDefaults.class,
                AdminRequest.ListRetentionDefaults::withRollouts,
                in -> new AdminRequest.ListRetentionDefaults(true),
                (list, out) -> {});
        codec.add(
                171,
                AdminRequest.ReportCertificate.class,
                in -> new AdminRequest.ReportCertificate(ServerCertificate.read(in)),
                (report, out) -> report.certificate().write(out));
        codec.add(
                172, AdminRequest.ListCertificates.class, in -> new AdminRequest.ListCertificates(), (list, out) -> {});
        codec.add(98, ListTokens.class, in -> new ListTokens(in.fixed64(), in.bool()), (list, out) -> {
            out.fixed64(list.knownVersion());
            out.bool(list.withLimits());
        });
    }

    static void writeRecover(Recover recover, WireWriter out) {
        recover.stream().write(out);
        out.fixed32(recover.epoch() | HAS_BOOT);
        out.string(recover.node());
        out.fixed64(recover.source());
        out.varint(recover.firstPosition());
        out.varint(recover.nodeId());
        out.varint(
                recover.boot() | HAS_END | (recover.losesIds() ? LOSES_IDS : 0) | (recover.isWhole() ? IS_WHOLE : 0));
        recover.end().write(out);
    }

    static Recover readRecover(WireReader in) {
        StreamName stream = StreamName.read(in);
        int epoch = in.fixed32();
        String node = in.string();
        long source = in.fixed64();
        long firstPosition = in.varlong();
        if ((epoch & HAS_BOOT) == 0) {
            return new Recover(stream, epoch, node, source, firstPosition);
        }
        int nodeId = in.varint();
        long boot = in.varlong();
        if (boot < 0 || boot >= 2 * IS_WHOLE) {
            throw new MalformedException("no boot has the number " + boot);
        }
        Rank end = (boot & HAS_END) == 0 ? Rank.UNKNOWN : Rank.read(in);
        return new Recover(
                stream,
                epoch & ~HAS_BOOT,
                node,
                source,
                firstPosition,
                nodeId,
                (int) (boot & (HAS_END - 1)),
                end,
                (boot & LOSES_IDS) != 0,
                (boot & IS_WHOLE) != 0);
    }
}
