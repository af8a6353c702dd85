package io.streamlift.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.streamlift.client.Admin;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.Requester;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.Turns;
import io.streamlift.protocol.budget.Budget;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/**
 * A whole request. What is wrong with it is thrown as {@link ApiException}.
 *
 * @param thread the connection's worker, on which to read and write JSON, so as to hold up neither sockets nor the client. For a
 *     small append it is the connection's own thread
 * @param connection the connection's share, which knows whom to charge for the request
 */
record ApiRequest(
        HttpRequest head, byte[] body, Executor thread, Traffic traffic, Budget.Share connection, Requester requester) {
    /** At most a byte-order mark, white space and an empty object. */
    private static final Pattern NOTHING = Pattern.compile("\\uFEFF?\\s*+(\\{\\s*+}\\s*+)?");

    /** The bearer token, or empty. Nothing that a browser would add by itself is taken for one. */
    String token() {
        String authorization = header("authorization");
        return authorization.regionMatches(true, 0, "bearer ", 0, 7) ? Authenticator.tokenIn(authorization) : "";
    }

    /** The request as that caller's. Its requester is gone once the caller has lost its access. */
    ApiRequest from(Caller caller) {
        return new ApiRequest(head, body, thread, traffic, connection, requester.until(caller::hasLostAccess));
    }

    /** An admin for this request's change, which the audit trail records as that caller's. */
    Admin adminForChange(StreamliftClient client, Caller caller, Duration deadline) {
        return requester.auditor().adminFor(caller, requester.forChange(client, deadline));
    }

    /** Where to read or write JSON of that size. Small requests never wait behind a large one. */
    Executor threadFor(long bytes) {
        return bytes < Turns.LARGE_BYTES ? thread : traffic.largeJson;
    }

    /** The path's segments, each decoded after the split, so that {@code %2F} is a slash inside a name. */
    List<String> path() {
        String path = new QueryStringDecoder(head.uri()).rawPath();
        if (!path.startsWith("/")) {
            throw ApiException.malformed("the path must begin with /");
        }
        List<String> segments = Arrays.asList(path.substring(1).split("/", -1));
        segments.replaceAll(ApiRequest::percentDecode);
        return segments;
    }

    /** The query parameter's value, or empty if it has none. */
    String parameter(String name) {
        return parameters().getOrDefault(name, List.of("")).getFirst();
    }

    /** Some HTTP libraries send {@code {}} when they have nothing to say, so that counts as empty too. */
    boolean hasEmptyBody() {
        return body.length == 0
                || NOTHING.matcher(new String(body, StandardCharsets.UTF_8)).matches();
    }

    Map<String, List<String>> parameters() {
        // The decoder would drop it and all that follows.
        if (head.uri().indexOf('#') >= 0) {
            throw ApiException.malformed("a # in a path or query is written %23");
        }
        if (head.uri().indexOf('?') < 0) {
            return Map.of();
        }
        Map<String, List<String>> parameters = new LinkedHashMap<>();
        for (String pair :
                new QueryStringDecoder(head.uri()).rawQuery().replace('+', ' ').split("&", -1)) {
            String[] parts = pair.split("=", 2);
            if (!pair.isEmpty()) {
                parameters
                        .computeIfAbsent(percentDecode(parts[0]), _ -> new ArrayList<>())
                        .add(parts.length == 2 ? percentDecode(parts[1]) : "");
            }
        }
        return parameters;
    }

    long number(String parameter, long least, long most, long unlessGiven) {
        String text = parameter(parameter);
        return text.isEmpty() ? unlessGiven : number(parameter, text, least, most);
    }

    /** False unless it is given. */
    boolean flag(String parameter) {
        return switch (parameter(parameter)) {
            case "", "false" -> false;
            case "true" -> true;
            default -> throw ApiException.malformed(parameter + " must be true or false");
        };
    }

    /** The header's value, or empty if it has none. */
    String header(String name) {
        return head.headers().get(name, "");
    }

    static long number(String what, String text, long least, long most) {
        try {
            long number = Long.parseLong(text);
            if (number >= least && number <= most) {
                return number;
            }
        } catch (NumberFormatException e) {
            throw ApiException.malformed(what + " must be a whole number, not '" + text + "'");
        }
        throw ApiException.malformed(what + " must be from " + least + " to " + most + ", not " + text);
    }

    private static boolean isPlainAscii(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) == '%' || text.charAt(i) > '~') {
                return false;
            }
        }
        return true;
    }

    /** Strict, where the usual decoders put U+FFFD for bad UTF-8 and so would make two names into one. */
    private static String percentDecode(String segment) {
        if (isPlainAscii(segment)) {
            return segment;
        }
        ByteBuffer bytes = ByteBuffer.allocate(segment.length());
        try {
            int next = 0;
            while (next < segment.length()) {
                boolean escaped = segment.charAt(next) == '%';
                bytes.put(
                        (byte) (escaped ? HexFormat.fromHexDigits(segment, next + 1, next + 3) : segment.charAt(next)));
                next += escaped ? 3 : 1;
            }
            return StandardCharsets.UTF_8.newDecoder().decode(bytes.flip()).toString();
        } catch (IllegalArgumentException | IndexOutOfBoundsException | CharacterCodingException e) {
            throw ApiException.malformed("'" + segment + "' is not percent-encoded UTF-8");
        }
    }
}
