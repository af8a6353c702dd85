package io.streamlift.workload.measure;

/** The latencies of some set of operations, and how late the runner was in starting them. */
public record Operations(Latencies appends, Latencies pages, Latencies deliveries, Latencies lag) {
    public static Operations none() {
        return new Operations(new Latencies(), new Latencies(), new Latencies(), new Latencies());
    }

    void record(Sample sample, long nanos) {
        Latencies latencies = switch (sample) {
            case APPEND, CONFLICT -> appends;
            case FIRST_PAGE, LATER_PAGE -> pages;
            case DELIVERY -> deliveries;
            case LAG -> lag;
        };
        latencies.record(nanos);
    }

    public Operations add(Operations other) {
        appends.add(other.appends);
        pages.add(other.pages);
        deliveries.add(other.deliveries);
        lag.add(other.lag);
        return this;
    }

    public long failed() {
        return appends.failed() + pages.failed() + deliveries.failed();
    }
}
