package io.streamlift.workload.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.streamlift.workload.format.Decimals;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/** A histogram, good to 1%, in which a failed operation counts as infinitely slow. Not thread-safe. */
public final class Latencies {
    /** Stands in for the latency of an operation that failed. */
    public static final long FAILED = -1;

    private static final int DIGITS = 2;

    private final Histogram micros;
    private long failed;

    public Latencies() {
        this(new Histogram(DIGITS), 0);
    }

    private Latencies(Histogram micros, long failed) {
        this.micros = micros;
        this.failed = failed;
        micros.setAutoResize(true);
    }

    public void record(long nanos) {
        if (nanos == FAILED) {
            failed++;
        } else {
            micros.recordValue(nanos / 1000);
        }
    }

    public Latencies add(Latencies other) {
        micros.add(other.micros);
        failed += other.failed;
        return this;
    }

    /** A copy that leaves the failures out. */
    public Latencies served() {
        return new Latencies(micros.copy(), 0);
    }

    /** Failures included. */
    public long count() {
        return micros.getTotalCount() + failed;
    }

    public long failed() {
        return failed;
    }

    /** The latency that this share of the operations stayed within: infinite if failures reach it, 0 of nothing. */
    public double millisAt(double quantile) {
        long rank = Decimals.ceiling(count(), quantile);
        long seen = 0;
        for (HistogramIterationValue bucket : micros.recordedValues()) {
            seen += bucket.getCountAtValueIteratedTo();
            if (seen >= rank) {
                return bucket.getValueIteratedTo() / 1000.0;
            }
        }
        return failed > 0 ? Double.POSITIVE_INFINITY : 0;
    }

    /** The failures, a colon, and HdrHistogram's compressed form of the microseconds in Base64. */
    @JsonValue
    public String encode() {
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoCompressedByteBuffer(buffer);
        return failed + ":" + Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    @JsonCreator
    public static Latencies decode(String text) throws DataFormatException {
        int colon = text.indexOf(':');
        ByteBuffer buffer = ByteBuffer.wrap(Base64.getDecoder().decode(text.substring(colon + 1)));
        return new Latencies(
                Histogram.decodeFromCompressedByteBuffer(buffer, 0), Long.parseLong(text.substring(0, colon)));
    }
}
