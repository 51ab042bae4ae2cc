package dev.tarn.log;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tarn.protocol.runtime.FreshNames;
import java.net.InetAddress;
import java.net.UnknownHostException;
import org.apache.kafka.clients.HostResolver;

/** Kafka has no setting for its resolver, so the build puts this one in its place in the jars that rename Kafka. */
public final class LogNodeNames implements HostResolver {
    @Override
    public InetAddress[] resolve(String host) throws UnknownHostException {
        return FreshNames.lookUp(InetAddress::getAllByName, host, NANOSECONDS.toSeconds(System.nanoTime()));
    }
}
