/** The clients and the operator. Each request has a virtual thread, which records it and judges nothing. */
package io.streamlift.faults.load;
