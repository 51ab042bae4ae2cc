package dev.tarn.log;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.ObjectArrays;
import dev.tarn.protocol.runtime.FreshNames;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.UnknownHostException;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.KafkaAdminClient;
import org.slf4j.LoggerFactory;

/** Finds a log node's new address, though the JVM remembers the old one. {@code LogNodeNamesTest} fails if a new Kafka goes round this. */
final class LogNodeNames implements HostResolver {
    /**
     * Kafka has no setting for its resolver.
     *
     * @param path the fields that lead from the client to its {@code NetworkClient}
     */
    static <T> T useIn(T client, String... path) {
        try {
            Object owner = client;
            for (String name : ObjectArrays.concat(path, "connectionStates")) {
                owner = Bootstraps.field(owner.getClass(), name).get(owner);
            }
            Bootstraps.field(owner.getClass(), "hostResolver").set(owner, new LogNodeNames());
        } catch (ReflectiveOperationException e) {
            warn(e);
        }
        return client;
    }

    /** Its thread connects as soon as it is made, so it can't be given a resolver afterwards. */
    static Admin admin(AdminClientConfig settings) {
        try {
            Method create = KafkaAdminClient.class.getDeclaredMethod(
                    "createInternal",
                    AdminClientConfig.class,
                    Class.forName(KafkaAdminClient.class.getName() + "$TimeoutProcessorFactory"),
                    HostResolver.class);
            create.setAccessible(true);
            return (Admin) create.invoke(null, settings, null, new LogNodeNames());
        } catch (ReflectiveOperationException e) {
            if (e.getCause() != null) {
                Throwables.throwIfUnchecked(e.getCause());
            }
            warn(e);
            return Admin.create(settings.originals());
        }
    }

    private static void warn(ReflectiveOperationException cause) {
        LoggerFactory.getLogger(LogNodeNames.class)
                .warn("This version of Kafka's client is slow to find a log node at a new address", cause);
    }

    @Override
    public InetAddress[] resolve(String host) throws UnknownHostException {
        return FreshNames.lookUp(InetAddress::getAllByName, host, NANOSECONDS.toSeconds(System.nanoTime()));
    }
}
