package io.streamlift.registry.state;

import java.util.regex.Pattern;

/** What a registry member may be called. The name becomes part of its Raft id. */
public final class MemberNames {
    public static final String RULE =
            "a registry member's name has 1 to 64 letters, digits, dots, dashes or underscores";

    private static final Pattern VALID = Pattern.compile("[A-Za-z0-9._-]{1,64}");

    private MemberNames() {}

    public static boolean isValid(String name) {
        return VALID.matcher(name).matches();
    }
}
