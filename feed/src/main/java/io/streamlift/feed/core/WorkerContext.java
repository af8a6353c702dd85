package io.streamlift.feed.core;

import io.streamlift.protocol.feed.FeedSetting;

/**
 * What the partitions of one worker share.
 *
 * @param maxSteps how many streams each may be reading or handling at once
 */
record WorkerContext(
        Driver driver,
        FeedSetting feed,
        Handler handler,
        int maxSteps,
        VouchWatch vouches,
        Pacer pacer,
        WorkerMemory memory) {}
