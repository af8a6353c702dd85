/** Logical backup, restore and import. Each is an ordinary client of a running cluster, and gives every stream a virtual thread. */
package io.streamlift.backup;
