/**
 * What a run leaves behind. A {@code Recording} holds raw measurements, which add up across runners; every figure in
 * the JSON report, the page and the summary is worked out from one.
 */
package io.streamlift.workload.report;
