package io.streamlift.backup.mirror;

/**
 * How far the standby has the source's tokens, settings and defaults.
 *
 * @param ageMillis how long ago this process began its last save that succeeded, or {@link #NEVER}
 * @param failure why the latest save failed, or empty
 */
public record SettingsStanding(long ageMillis, String failure) {
    public static final long NEVER = Long.MAX_VALUE / 2;
}
