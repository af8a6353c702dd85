/** What every bulk transfer needs: bounded concurrency, a rate limit that spares appends, and counts of its progress. */
package io.streamlift.backup.run;
