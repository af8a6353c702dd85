/** Tests of real processes through the real client, and of the structure of the code. */
package io.streamlift.system;
