package io.streamlift.feed.core;

import io.streamlift.protocol.feed.FeedSetting;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds the names of groups in a listing of the streams under {@link FeedSetting#groupsPrefix}. */
public final class GroupNames {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,100}");

    private GroupNames() {}

    public static boolean isValid(String name) {
        return NAME.matcher(name).matches();
    }

    /** The group under whose prefix the stream lies. */
    public static Optional<String> groupOf(FeedSetting feed, String stream) {
        int begin = feed.groupsPrefix().length();
        int end = stream.indexOf('/', begin);
        return end < 0
                ? Optional.empty()
                : Optional.of(stream.substring(begin, end)).filter(GroupNames::isValid);
    }

    /** Where a listing that has reached that stream goes on with the next group. */
    public static String endOfGroup(FeedSetting feed, String stream) {
        return groupOf(feed, stream)
                .map(group -> feed.groupsPrefix() + group + (char) ('/' + 1))
                .orElse(stream);
    }
}
