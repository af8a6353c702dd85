/** A fault run from start to verdict. It knows the system only as its users do: by its documents and its public API. */
package io.streamlift.faults;
