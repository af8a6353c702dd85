package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * How far a wave has come.
 *
 * @param counted false at first, while {@code selected} still rises as the registry counts the streams
 * @param upgraded how many of the selected have reached the goal, on nodes that are not retired
 * @param lost how many of the selected cannot reach it, since they are lost; they do not keep the wave running
 * @param endedMillis when it ended, by the registry leader's clock; 0 until then
 * @param obstacle why some or all of its streams are not moving, or empty
 */
public record WaveStatus(
        long id,
        Kind kind,
        WaveSpec spec,
        State state,
        boolean counted,
        long selected,
        long upgraded,
        long lost,
        long startedMillis,
        long endedMillis,
        String obstacle) {
    /** Is part of the obstacle of a wave that waits for another, and whose own rate so says nothing of when it will end. */
    public static final String TAKEN_OVER = "a later wave has taken them over";

    /** The request that started it. */
    public enum Kind {
        UPGRADE,
        DRAIN,
        REBALANCE
    }

    /** All but the first two are final. */
    public enum State {
        RUNNING,
        PAUSED,
        CANCELLED,
        DONE,
        /** It has nothing left to do, but some of its streams are short of its goal, since a later wave took them over. */
        OVERRULED
    }

    public boolean hasEnded() {
        return state != State.RUNNING && state != State.PAUSED;
    }

    static WaveStatus read(WireReader in) {
        return new WaveStatus(
                in.varlong(),
                in.oneOf(Kind.values()),
                WaveSpec.read(in),
                in.oneOf(State.values()),
                in.bool(),
                in.varlong(),
                in.varlong(),
                in.varlong(),
                in.fixed64(),
                in.fixed64(),
                in.string());
    }

    void write(WireWriter out) {
        out.varint(id);
        out.u8(kind.ordinal());
        spec.write(out);
        out.u8(state.ordinal());
        out.bool(counted);
        out.varint(selected);
        out.varint(upgraded);
        out.varint(lost);
        out.fixed64(startedMillis);
        out.fixed64(endedMillis);
        out.string(obstacle);
    }
}
