package io.streamlift.feed.core;

import io.streamlift.protocol.client.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The outcome of some requests: a value or a failure. It is a future for the core, which has one thread, never waits, and catches nothing. It has one listener. */
final class Pending<T> {
    private @Nullable T value;
    private Response.@Nullable Failure failure;
    private Runnable listener = () -> {};

    static <T> Pending<T> of(T value) {
        Pending<T> done = new Pending<>();
        done.succeed(value);
        return done;
    }

    static <T> Pending<T> failed(Response.Failure failure) {
        Pending<T> done = new Pending<>();
        done.fail(failure);
        return done;
    }

    /** Ends when all have, with their values or the first one's failure. */
    static <T> Pending<List<T>> all(List<Pending<T>> parts) {
        Pending<List<T>> whole = new Pending<>();
        int[] left = {parts.size()};
        Runnable partEnded = () -> {
            if (--left[0] == 0) {
                List<T> values = new ArrayList<>();
                List<Response.Failure> failures = new ArrayList<>();
                parts.forEach(part -> part.whenDone(values::add, failures::add));
                if (failures.isEmpty()) {
                    whole.succeed(values);
                } else {
                    whole.fail(failures.get(0));
                }
            }
        };
        parts.forEach(part -> part.whenDone(ignored -> partEnded.run(), ignored -> partEnded.run()));
        return whole;
    }

    void succeed(T result) {
        value = result;
        listener.run();
    }

    void fail(Response.Failure why) {
        failure = why;
        listener.run();
    }

    void whenDone(Consumer<T> succeeded, Consumer<Response.Failure> failed) {
        if (failure != null) {
            failed.accept(failure);
        } else if (value != null) {
            succeeded.accept(value);
        } else {
            listener = () -> whenDone(succeeded, failed);
        }
    }

    <U> Pending<U> then(Function<T, Pending<U>> next) {
        return handle(next, Pending::failed);
    }

    <U> Pending<U> map(Function<T, U> change) {
        return then(result -> of(change.apply(result)));
    }

    Pending<T> orElse(Function<Response.Failure, Pending<T>> mend) {
        return handle(Pending::of, mend);
    }

    private <U> Pending<U> handle(Function<T, Pending<U>> next, Function<Response.Failure, Pending<U>> mend) {
        Pending<U> later = new Pending<>();
        whenDone(
                result -> next.apply(result).whenDone(later::succeed, later::fail),
                why -> mend.apply(why).whenDone(later::succeed, later::fail));
        return later;
    }
}
