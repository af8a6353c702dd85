/** Holds a record against the promises. It sees nothing but the record, so the same record always gets the same verdict. */
package io.streamlift.faults.check;
