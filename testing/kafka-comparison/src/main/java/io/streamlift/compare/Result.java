package io.streamlift.compare;

import io.streamlift.compare.drive.Driver;
import io.streamlift.compare.drive.Stretch;
import java.util.Map;

/**
 * One contender's run of one part.
 *
 * @param headline the stretches that the table shows, by name. A {@code hold} is there only if one kept within the limit
 * @param kafka the tuning that was in force
 */
record Result(
        Part part,
        int streams,
        Contender contender,
        boolean passed,
        Map<String, Stretch> headline,
        Driver.Outcome run,
        Map<String, String> kafka) {}
