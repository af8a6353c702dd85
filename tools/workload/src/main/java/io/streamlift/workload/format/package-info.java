/**
 * The workload file and its arithmetic: parsing, scaling, ranks, history lengths and payloads, as set out in
 * {@code workloads/FORMAT.md}. Everything here is immutable, and knows nothing of the store.
 */
package io.streamlift.workload.format;
