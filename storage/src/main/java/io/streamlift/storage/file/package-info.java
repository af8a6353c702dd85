/** The little that storage needs from a file system, so that the same code runs on a real disk and a simulated one. */
package io.streamlift.storage.file;
