package io.streamlift.server.http;

/**
 * Recognises, in one pass and with no copy, JSON that parsing and writing again would leave as it is. Nearly all stored JSON is
 * like that, and can be passed on. It says no to whatever is unusual, which then goes through the parser.
 */
public final class CompactJson {
    /** Both are well within the parser's limits. */
    private static final int MAX_DEPTH = 64;

    private static final int MAX_NAME_OR_NUMBER_BYTES = 256;

    /** Each step takes an offset and gives the one after what it has read, or this. */
    private static final int NO = -1;

    private final byte[] text;

    private CompactJson(byte[] text) {
        this.text = text;
    }

    /** If so, the text is one value in UTF-8, with no space between its tokens and no control character below U+0020. */
    public static boolean is(byte[] text) {
        return new CompactJson(text).value(0, 0) == text.length;
    }

    private int value(int at, int depth) {
        return switch (byteAt(at)) {
            case '"' -> string(at);
            case '{' -> items(at, '}', depth);
            case '[' -> items(at, ']', depth);
            case 't' -> word(at, "true");
            case 'f' -> word(at, "false");
            case 'n' -> word(at, "null");
            default -> unlessLong(at, number(at));
        };
    }

    private int items(int start, char closer, int depth) {
        if (depth == MAX_DEPTH) {
            return NO;
        }
        if (byteAt(start + 1) == closer) {
            return start + 2;
        }
        int at = start;
        do {
            at = value(closer == '}' ? name(at + 1) : at + 1, depth + 1);
        } while (byteAt(at) == ',');
        return byteAt(at) == closer ? at + 1 : NO;
    }

    private int name(int at) {
        int end = byteAt(at) == '"' ? unlessLong(at, string(at)) : NO;
        return byteAt(end) == ':' ? end + 1 : NO;
    }

    private int string(int start) {
        int at = start + 1;
        while (at != NO) {
            int next = byteAt(at);
            if (next == '"') {
                return at + 1;
            } else if (next == '\\') {
                at = "\"\\bfnrt".indexOf(byteAt(at + 1)) >= 0 ? at + 2 : NO;
            } else {
                at = next < ' ' ? NO : next < 0x80 ? at + 1 : character(at);
            }
        }
        return NO;
    }

    /** One of two to four bytes, in its shortest form, and neither a surrogate nor beyond Unicode. */
    private int character(int at) {
        int lead = byteAt(at);
        int length = lead >= 0xF0 ? 4 : lead >= 0xE0 ? 3 : 2;
        int least = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
        int most = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
        boolean valid = lead >= 0xC2 && lead <= 0xF4 && isBetween(at + 1, least, most);
        for (int i = 2; i < length; i++) {
            valid &= isBetween(at + i, 0x80, 0xBF);
        }
        return valid ? at + length : NO;
    }

    private int number(int start) {
        int at = byteAt(start) == '-' ? start + 1 : start;
        at = byteAt(at) == '0' ? at + 1 : digits(at);
        if (byteAt(at) == '.') {
            at = digits(at + 1);
        }
        if (byteAt(at) == 'e' || byteAt(at) == 'E') {
            at = digits(byteAt(at + 1) == '+' || byteAt(at + 1) == '-' ? at + 2 : at + 1);
        }
        return at;
    }

    private int digits(int start) {
        int at = start;
        while (isBetween(at, '0', '9')) {
            at++;
        }
        return at == start ? NO : at;
    }

    private int word(int at, String word) {
        for (int i = 1; i < word.length(); i++) {
            if (byteAt(at + i) != word.charAt(i)) {
                return NO;
            }
        }
        return at + word.length();
    }

    private static int unlessLong(int start, int end) {
        return end - start > MAX_NAME_OR_NUMBER_BYTES ? NO : end;
    }

    private boolean isBetween(int at, int least, int most) {
        return byteAt(at) >= least && byteAt(at) <= most;
    }

    /** 0 outside the text, which no rule accepts. */
    private int byteAt(int at) {
        return at >= 0 && at < text.length ? text[at] & 0xFF : 0;
    }
}
