/** Where a backup's files lie: in a directory, or in a bucket. It knows nothing of what they hold. Any thread may call it, and every call waits. */
package io.streamlift.backup.store;
