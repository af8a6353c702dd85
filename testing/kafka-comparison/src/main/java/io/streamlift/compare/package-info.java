/** The comparison with Kafka: which cases are run, and how they are reported. docs/kafka.md explains it. */
package io.streamlift.compare;
