package dev.tarn.log;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.internals.ProducerBatch;
import org.apache.kafka.clients.producer.internals.TransactionManager;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.LoggerFactory;

/**
 * Mends the gap that an expired batch leaves in a producer's sequence, after which the broker refuses the next as out of
 * order. Kafka does so only for a batch that it has retried, and has no hook. {@code StuckClientsTest} fails if a new Kafka
 * goes round this.
 */
final class Sequences {
    private Sequences() {}

    /**
     * For an expired record's callback. A partition has one batch under way at a time. Unless that is the one which has
     * expired it keeps its number, since under a new one it could be saved twice.
     */
    static void startAnew(Producer<?, ?> producer, TopicPartition partition) {
        if (!(producer instanceof KafkaProducer)) {
            return;
        }
        try {
            Field field = KafkaProducer.class.getDeclaredField("transactionManager");
            field.setAccessible(true);
            Object manager = field.get(producer);
            if ((Boolean) method("hasInflightBatches").invoke(manager, partition)
                    && method("nextBatchBySequence").invoke(manager, partition) instanceof ProducerBatch sent
                    && sent.isDone()) {
                method("requestIdempotentEpochBumpForPartition").invoke(manager, partition);
            }
        } catch (ReflectiveOperationException e) {
            LoggerFactory.getLogger(Sequences.class).warn("The next write to {} may time out too", partition, e);
        }
    }

    private static Method method(String name) throws NoSuchMethodException {
        Method method = TransactionManager.class.getDeclaredMethod(name, TopicPartition.class);
        method.setAccessible(true);
        return method;
    }
}
