package dev.tarn.client.write;

import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import java.lang.reflect.Proxy;

/** What {@code tarn-reader} has in place of the log, since that jar leaves Kafka out. */
public final class NoLog {
    public static final Log INSTANCE = (Log)
            Proxy.newProxyInstance(NoLog.class.getClassLoader(), new Class<?>[] {Log.class}, (log, method, args) -> {
                if (method.getName().equals("close")) {
                    return null;
                }
                throw refusal();
            });

    private NoLog() {}

    /** The cluster's log, unless this is that jar. */
    public static Log orKafka(ClusterConfig cluster, String region) {
        try {
            return new KafkaLog(cluster, region);
        } catch (NoClassDefFoundError leftOut) {
            return INSTANCE;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    public static boolean is(Log log) {
        return log == INSTANCE;
    }

    static TarnException refusal() {
        return new TarnException(
                ErrorCode.INVALID,
                "This client has no Kafka classes, and can only read. To write, depend on tarn-client in place of tarn-reader");
    }
}
