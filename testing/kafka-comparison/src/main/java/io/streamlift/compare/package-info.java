/** The comparison with Kafka: which cases are run, and how they are reported. testing/kafka-comparison/README.md explains it. */
package io.streamlift.compare;
