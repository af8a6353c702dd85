/** The vocabulary that clients, nodes and the registry share. Immutable values with no thread of their own. */
package io.streamlift.protocol;
