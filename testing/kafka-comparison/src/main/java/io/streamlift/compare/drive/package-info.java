/**
 * The one driver that both systems get: the workload runner's schedule, payloads, checker and histograms around a
 * {@code Store}. It knows neither system. A few lanes send, the stores' own threads answer, and the caller conducts.
 */
package io.streamlift.compare.drive;
