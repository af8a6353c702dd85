/**
 * Kafka as a store for the comparison: brokers and KRaft controllers in processes of their own, and its Java clients.
 * Every setting that is not needed just to run is in {@code tuning.properties}.
 */
package io.streamlift.compare.kafka;
