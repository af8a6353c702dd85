package io.streamlift.backup.s3;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Repeats a request until the server has clearly taken or refused it. The SDK's own retries miss an answer that is cut off in its XML. */
final class Retries {
    /** With these, a call outlasts an outage of about half a minute. */
    private static final int MAX_ATTEMPTS = 12;

    /** A server that hangs fails each attempt only slowly, so the repeats of a request may take this long in all, pauses apart. */
    private static final long MAX_REPEATING_NANOS = TimeUnit.SECONDS.toNanos(25);

    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long MAX_PAUSE_MILLIS = 10_000;

    /** Amazon answers 409 to one of two conditional puts that meet. */
    private static final List<Integer> PASSING_STATUSES = List.of(408, 409, 429, 500, 502, 503, 504);

    private static final List<String> PASSING_CODES = List.of("RequestTimeout", "BadDigest", "IncompleteBody");

    /** A request is reported once it has failed so often, or has taken so long. One lost answer is not worth a word. */
    private static final int REPORTED_ATTEMPT = 4;

    private static final long REPORTED_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long BETWEEN_REPORTS_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Consumer<RuntimeException> keepsFailing;
    private final LongSupplier nanoTime;
    private long nextReportNanos;

    /** {@code keepsFailing} hears of requests that are being repeated, at most once in half a minute however many they are. */
    Retries(Consumer<RuntimeException> keepsFailing) {
        this(keepsFailing, System::nanoTime);
    }

    Retries(Consumer<RuntimeException> keepsFailing, LongSupplier nanoTime) {
        this.keepsFailing = keepsFailing;
        this.nanoTime = nanoTime;
        nextReportNanos = nanoTime.getAsLong();
    }

    /** Throws what the last attempt threw. */
    <T> T of(Supplier<T> request) {
        long beganNanos = nanoTime.getAsLong();
        long repeatingNanos = 0;
        for (int attempt = 1; ; attempt++) {
            long attemptNanos = nanoTime.getAsLong();
            try {
                return request.get();
            } catch (RuntimeException e) {
                long nowNanos = nanoTime.getAsLong();
                repeatingNanos += attempt == 1 ? 0 : nowNanos - attemptNanos;
                if (attempt == MAX_ATTEMPTS || repeatingNanos >= MAX_REPEATING_NANOS || isRefusal(e)) {
                    throw e;
                }
                if (attempt >= REPORTED_ATTEMPT || nowNanos - beganNanos >= REPORTED_NANOS) {
                    report(e);
                }
            }
            long longest =
                    TimeUnit.MILLISECONDS.toNanos(Math.min(MAX_PAUSE_MILLIS, FIRST_PAUSE_MILLIS << (attempt - 1)));
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(longest / 2, longest));
        }
    }

    private synchronized void report(RuntimeException failure) {
        long nowNanos = nanoTime.getAsLong();
        if (nowNanos - nextReportNanos >= 0) {
            nextReportNanos = nowNanos + BETWEEN_REPORTS_NANOS;
            keepsFailing.accept(failure);
        }
    }

    /** An answer with no code has been cut off, or is a proxy's. */
    private static boolean isRefusal(RuntimeException failure) {
        return failure instanceof S3Exception answer
                && answer.awsErrorDetails().errorCode() != null
                && !PASSING_STATUSES.contains(answer.statusCode())
                && !PASSING_CODES.contains(answer.awsErrorDetails().errorCode());
    }
}
