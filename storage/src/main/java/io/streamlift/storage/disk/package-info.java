/** Storage on a real file system, with real threads. {@link io.streamlift.storage.disk.DiskStorage} is the way in. */
package io.streamlift.storage.disk;
