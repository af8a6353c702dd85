package io.streamlift.kurrent;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tells who a caller is. */
public interface Doorkeeper {
    /**
     * Empty if the caller is nobody that the cluster knows. Fails if that cannot be told just now.
     *
     * @param authorization the header of that name, or empty
     */
    CompletableFuture<Optional<Pass>> identify(String authorization);
}
