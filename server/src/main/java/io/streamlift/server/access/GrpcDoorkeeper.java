package io.streamlift.server.access;

import io.streamlift.kurrent.Doorkeeper;
import io.streamlift.kurrent.Pass;
import io.streamlift.protocol.access.Right;
import java.net.SocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** The gate, as the gRPC API asks it. */
public record GrpcDoorkeeper(Authenticator gate) implements Doorkeeper {
    @Override
    public CompletableFuture<Optional<Pass>> identify(String authorization) {
        return gate.identify(Authenticator.tokenIn(authorization))
                .thenApply(caller -> Optional.<Pass>of(new CallersPass(caller)))
                .exceptionallyCompose(failure -> isUnidentified(failure)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean isUnidentified(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof Denial denial && denial.kind() == Denial.Kind.UNIDENTIFIED;
    }

    private record CallersPass(Caller caller) implements Pass {
        @Override
        public boolean allows(Right right, String stream) {
            return caller.may(right, stream);
        }

        @Override
        public Object identity(SocketAddress from) {
            return caller.identity(from);
        }

        @Override
        public Runnable onLostAccess(Runnable revoked, Consumer<String> unsure) {
            return caller.onLostAccess(denial -> {
                if (denial.kind() == Denial.Kind.UNSURE) {
                    unsure.accept(denial.reason());
                } else {
                    revoked.run();
                }
            });
        }
    }
}
