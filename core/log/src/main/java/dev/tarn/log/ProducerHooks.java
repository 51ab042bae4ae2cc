package dev.tarn.log;

/** What an appender has Kafka's producer call. */
record ProducerHooks(TopicIdentities identities, Attempts attempts) {
    ProducerHooks() {
        this(new TopicIdentities(), new Attempts(new KeySharing()));
    }
}
