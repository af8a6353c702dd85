package io.streamlift.server.net;

import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Answers the revocations of a client that does not name its release. It may be that of 0.3.0, which can read neither a token's expiry
 * nor the later rights, and would never learn that its revocation has succeeded. Neither matters once the token is revoked.
 */
final class EarlierRevocations {
    private static final Set<Right> KNOWN_RIGHTS = Set.of(Right.READ, Right.APPEND, Right.ADMIN);

    private EarlierRevocations() {}

    /** What to give the answers to these requests to, in the place of {@code answers}. */
    static Consumer<List<Response>> adapt(List<Request> requests, Consumer<List<Response>> answers) {
        if (requests.stream().noneMatch(EarlierRevocations::isRevocation)) {
            return answers;
        }
        Set<Long> ids = requests.stream()
                .filter(EarlierRevocations::isRevocation)
                .map(Request::id)
                .collect(Collectors.toSet());
        return responses -> answers.accept(responses.stream()
                .map(response -> ids.contains(response.id()) ? readable(response) : response)
                .toList());
    }

    private static boolean isRevocation(Request request) {
        return request instanceof Request.Administer asked
                && asked.request().unwrapped() instanceof AdminRequest.RevokeToken;
    }

    private static Response readable(Response response) {
        return response instanceof Response.Administered(long id, RegistryReply.Tokens(long version, var tokens))
                ? new Response.Administered(
                        id,
                        new RegistryReply.Tokens(
                                version,
                                tokens.stream()
                                        .map(EarlierRevocations::readable)
                                        .toList()))
                : response;
    }

    private static TokenInfo readable(TokenInfo token) {
        var grants = token.grants().stream()
                .filter(grant -> KNOWN_RIGHTS.contains(grant.right()))
                .toList();
        return new TokenInfo(token.id(), token.name(), grants, token.digest(), token.createdMillis(), token.revoked());
    }
}
