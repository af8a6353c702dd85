package io.streamlift.server.metrics;

import java.util.ResourceBundle;

/** What Maven has noted of this build. */
public final class Build {
    public static final String VERSION =
            ResourceBundle.getBundle("io.streamlift.server.build").getString("version");

    private Build() {}
}
