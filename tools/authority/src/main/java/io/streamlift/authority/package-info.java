/** Makes a cluster's certificates. No server or client needs this to use them. */
package io.streamlift.authority;
