/** Writes files so that a failed write or a power cut leaves their last sound content. The calls block, and any thread may make them. */
package io.streamlift.protocol.file;
