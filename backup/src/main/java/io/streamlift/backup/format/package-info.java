/** The files of a backup. Everything that is read is checked against a checksum, and a finished file never changes. */
package io.streamlift.backup.format;
