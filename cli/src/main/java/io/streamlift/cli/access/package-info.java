/** Commands that make certificates and tokens. */
package io.streamlift.cli.access;
