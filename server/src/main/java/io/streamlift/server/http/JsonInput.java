package io.streamlift.server.http;

import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A parser that stands on a value, and throws an {@link ApiException} that names the field if it is the wrong kind. */
record JsonInput(JsonParser parser) {
    /** The names met so far in one object. The parser keeps it with that object's context. */
    private record FieldsSeen(Set<String> names) {}

    void beginObject(String what) {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw ApiException.malformed(what + " must be a JSON object");
        }
    }

    /**
     * Moves to the next field's value and returns its name, or null at the end of the object. A field that is repeated
     * is refused, since one of its values would be lost.
     */
    @Nullable
    String nextField() {
        String name = parser.nextName();
        if (name != null) {
            if (parser.currentValue() == null) {
                parser.assignCurrentValue(new FieldsSeen(new HashSet<>()));
            }
            if (!((FieldsSeen) parser.currentValue()).names().add(name)) {
                throw ApiException.malformed("the field '" + name + "' is given twice");
            }
            parser.nextToken();
        }
        return name;
    }

    /** A misspelt {@code expected_position} that was ignored would make an append unconditional. */
    ApiException unknownField() {
        return ApiException.malformed("there is no field '" + parser.currentName() + "'");
    }

    boolean isNull() {
        return parser.currentToken() == JsonToken.VALUE_NULL;
    }

    String string() {
        require(JsonToken.VALUE_STRING, "a string");
        String text = parser.getString();
        // Encoded, it would become a question mark.
        if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
            throw ApiException.malformed(parser.streamReadContext().pathAsPointer() + " holds half a surrogate pair");
        }
        return text;
    }

    boolean isString(String text) {
        return parser.currentToken() == JsonToken.VALUE_STRING
                && parser.getString().equals(text);
    }

    String streamName() {
        String name = string();
        try {
            var _ = StreamName.of(name);
            return name;
        } catch (IllegalArgumentException e) {
            throw ApiException.malformed(parser.streamReadContext().pathAsPointer() + ": " + e.getMessage());
        }
    }

    long number(long least, long most) {
        return number(parser.currentName(), least, most);
    }

    /** For an item of an array, which has no name of its own. */
    long number(String name, long least, long most) {
        require(JsonToken.VALUE_NUMBER_INT, "a whole number");
        return ApiRequest.number(name, parser.getString(), least, most);
    }

    boolean bool() {
        if (parser.currentToken() != JsonToken.VALUE_TRUE) {
            require(JsonToken.VALUE_FALSE, "true or false");
        }
        return parser.getBooleanValue();
    }

    byte[] base64() {
        try {
            return Base64.getDecoder().decode(string());
        } catch (IllegalArgumentException e) {
            throw ApiException.malformed(parser.currentName() + " is not base 64: " + e.getMessage());
        }
    }

    <T> List<T> list(int most, Function<JsonInput, T> reader) {
        require(JsonToken.START_ARRAY, "an array");
        List<T> items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (items.size() == most) {
                throw ApiException.malformed("an array has more than " + most + " items");
            }
            items.add(reader.apply(this));
        }
        return items;
    }

    /**
     * Any value, as UTF-8 with no space between its tokens, and with every number spelt as it was. The value is opaque,
     * so a key that is repeated inside it is copied like any other.
     */
    byte[] anyValue() {
        return Json.write(out -> {
            int depth = 0;
            do {
                JsonToken token = parser.currentToken();
                depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
                if (token.isNumeric()) {
                    out.writeNumber(parser.getString());
                } else {
                    out.copyCurrentEvent(parser);
                }
            } while (depth > 0 && parser.nextToken() != null);
        });
    }

    private void require(JsonToken token, String kind) {
        if (parser.currentToken() != token) {
            throw ApiException.malformed(parser.streamReadContext().pathAsPointer() + " must be " + kind);
        }
    }
}
