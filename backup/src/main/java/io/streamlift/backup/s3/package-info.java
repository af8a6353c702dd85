/** The only code that uses the AWS SDK, whose jars are on the class path of the backup commands alone. Any thread may call it. */
package io.streamlift.backup.s3;
