package dev.tarn.log;

/** What an appender has Kafka's producer call. */
record ProducerHooks(TopicIdentities identities, Attempts attempts, Shares shares) {
    ProducerHooks() {
        this(new TopicIdentities(), new Attempts(new KeySharing()), new Shares(false, () -> {}));
    }
}
