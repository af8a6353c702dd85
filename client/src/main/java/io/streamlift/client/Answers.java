package io.streamlift.client;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.Collections;
import java.util.List;

/** Turns the core's final answers into what the public API returns. */
final class Answers {
    private Answers() {}

    static AppendResult toAppendResult(Response answer) {
        if (answer instanceof Response.Appended appended) {
            return new AppendResult.Appended(appended.firstPosition(), appended.nextPosition());
        }
        if (answer instanceof Response.WrongPosition wrong) {
            return new AppendResult.WrongPosition(wrong.nextPosition());
        }
        Response.Failure failure = (Response.Failure) answer;
        return switch (failure.code()) {
            case INVALID, NO_SUCH_STREAM -> new AppendResult.Invalid(failure.message(), false);
            case TOO_LARGE -> new AppendResult.Invalid(failure.message(), true);
            case DENIED -> new AppendResult.Denied(failure.message());
            case DELETED -> new AppendResult.Deleted(failure.message());
            case LOST -> new AppendResult.Lost(failure.message());
            case REFUSED -> new AppendResult.Refused(failure.message());
            case UNKNOWN -> new AppendResult.Unknown(failure.message());
        };
    }

    static List<StoredEvent> toEvents(Response answer, boolean newestFirst) {
        Response.Page page = expect(Response.Page.class, answer);
        List<StoredEvent> events = page.events().toEvents(page.firstPosition());
        if (newestFirst) {
            Collections.reverse(events);
        }
        return events;
    }

    static Kept toKept(Response answer) {
        if (answer instanceof Response.WrongPosition wrong) {
            throw new StreamliftException.WrongPosition(wrong.nextPosition());
        }
        Response.Retained retained = expect(Response.Retained.class, answer);
        return new Kept(
                retained.firstPosition(),
                retained.nextPosition(),
                retained.record().retention(),
                // A change creates a stream that does not exist, at epoch 1.
                Math.max(1, retained.record().epoch()));
    }

    /** For a change that expects an epoch. */
    static Kept toKeptIfMade(Response answer) {
        Kept kept = toKept(answer);
        if (!((Response.Retained) answer).made()) {
            throw new StreamliftException.WrongEpoch(kept);
        }
        return kept;
    }

    static RegistryReply toRegistryReply(Response answer) {
        RegistryReply reply = expect(Response.Administered.class, answer).reply();
        if (reply instanceof RegistryReply.Rejected rejected) {
            throw new StreamliftException(ErrorCode.INVALID, rejected.reason());
        }
        if (reply instanceof RegistryReply.NotFound notFound) {
            throw new StreamliftException.NotFound(notFound.reason());
        }
        return reply;
    }

    static <T> T expect(Class<T> type, Object answer) {
        if (answer instanceof Response.Failure failure) {
            throw StreamliftException.of(failure);
        }
        if (!type.isInstance(answer)) {
            throw new StreamliftException(
                    ErrorCode.UNKNOWN,
                    "expected " + type.getSimpleName() + ", but got "
                            + answer.getClass().getSimpleName());
        }
        return type.cast(answer);
    }
}
