package io.streamlift.feed.core;

import io.streamlift.protocol.feed.FeedSetting;
import org.jspecify.annotations.Nullable;

/**
 * What the partitions of one worker share.
 *
 * @param notices the application, if it reads the streams itself
 * @param maxSteps how many streams each may be reading or handling at once
 */
record WorkerContext(
        Driver driver,
        FeedSetting feed,
        Handler handler,
        @Nullable NoticeHandler notices,
        int maxSteps,
        VouchWatch vouches,
        Pacer pacer,
        ReadWindow window,
        WorkerMemory memory) {}
