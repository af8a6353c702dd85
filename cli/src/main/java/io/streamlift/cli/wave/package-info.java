/** Commands that start, watch and steer waves. */
package io.streamlift.cli.wave;
