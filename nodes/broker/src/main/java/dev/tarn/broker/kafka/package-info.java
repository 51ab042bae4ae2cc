/**
 * The adapter to Kafka's server, and the only code that starts, extends or reflects on it. A log node drives it through
 * {@link dev.tarn.broker.kafka.EmbeddedKafka}, and is asked through {@link dev.tarn.broker.kafka.BrokerRules}. Kafka's logs, files
 * and metadata images pass through as they are, since a wrapper would only repeat them.
 */
package dev.tarn.broker.kafka;
