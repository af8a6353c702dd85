package io.streamlift.cli.stream;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.Head;
import io.streamlift.client.StreamliftException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "heads",
        header = "Print the first and the next position of each of many streams.",
        description = "A stream that does not exist has 0 for both. It exits 1 if any could not be read.")
final class HeadsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "STREAM", arity = "1..*")
    List<String> streams;

    @Mixin
    Target target;

    @Mixin
    Output output;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record View(
            String stream,
            @Nullable Long firstPosition,
            @Nullable Long nextPosition,
            @Nullable String error,
            @Nullable String message) {}

    @Override
    public Integer call() {
        try (Session session = target.connect()) {
            List<Head> heads = streams.stream()
                    .gather(Gatherers.windowFixed(Head.MAX_STREAMS))
                    .flatMap(some -> session.client().blocking().heads(some).stream())
                    .toList();
            heads.forEach(this::print);
            return heads.stream().allMatch(Head.Found.class::isInstance) ? 0 : 1;
        }
    }

    private void print(Head head) {
        switch (head) {
            case Head.Found(String stream, long first, long next) ->
                output.print(new View(stream, first, next, null, null), stream + "  " + first + "  " + next);
            case Head.Failed(String stream, StreamliftException error) ->
                output.print(
                        new View(stream, null, null, Output.word(error.code()), error.getMessage()),
                        stream + "  " + Output.word(error.code()) + ": " + error.getMessage());
        }
    }
}
