package dev.tarn.log;

import com.google.common.collect.ForwardingList;
import dev.tarn.protocol.config.LogNodes;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.util.List;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.KafkaAdminClient;
import org.apache.kafka.clients.admin.internals.AdminMetadataManager;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Cluster;
import org.slf4j.LoggerFactory;

/**
 * The addresses of the log nodes as they are now. A Kafka client that reaches none of the brokers that it knows starts again
 * from those that it was made with, which may all have been retired, and Kafka has no hook to change them.
 * {@code StuckClientsTest} fails if a new Kafka goes round this.
 */
final class Bootstraps extends ForwardingList<InetSocketAddress> {
    private final LogNodes nodes;

    Bootstraps(LogNodes nodes) {
        this.nodes = nodes;
    }

    @Override
    protected List<InetSocketAddress> delegate() {
        return nodes.get().stream()
                .map(node -> InetSocketAddress.createUnresolved(node.host(), node.port()))
                .toList();
    }

    /** For good, as it keeps this list. */
    void guide(KafkaProducer<?, ?> producer) {
        try {
            ((Metadata) field(KafkaProducer.class, "metadata").get(producer)).bootstrap(this);
        } catch (ReflectiveOperationException e) {
            warn(e);
        }
    }

    /** Until they change, as it keeps a copy. */
    void guide(Admin admin) {
        try {
            field(AdminMetadataManager.class, "bootstrapCluster")
                    .set(field(KafkaAdminClient.class, "metadataManager").get(admin), Cluster.bootstrap(this));
        } catch (ReflectiveOperationException e) {
            warn(e);
        }
    }

    static Field field(Class<?> owner, String name) throws NoSuchFieldException {
        Field field = owner.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static void warn(ReflectiveOperationException cause) {
        LoggerFactory.getLogger(Bootstraps.class)
                .warn("With this version of Kafka's client, restart this process after replacing log nodes", cause);
    }
}
