package dev.tarn.net;

import com.google.common.net.InetAddresses;
import dev.tarn.protocol.runtime.FreshNames;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/**
 * Looks host names up off the event loops. Netty's default does it on the loop, where a name server that doesn't
 * answer would stall the reads of every other connection.
 */
final class HostNames extends AddressResolverGroup<InetSocketAddress> {
    /** A connection has one look-up under way at most, which bounds the threads. */
    private static final Executor THREADS = Executors.newCachedThreadPool(new DaemonThreads("tarn-dns"));

    /** Takes every host for this machine, even one that is given by its address. */
    static final Lookup LOOPBACK = host -> InetAddress.getLoopbackAddress();

    private final Lookup lookup;

    /** May block. */
    interface Lookup {
        InetAddress addressOf(String host) throws UnknownHostException;
    }

    HostNames(Lookup lookup) {
        this.lookup = lookup;
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
        return new InetNameResolver(loop) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> address) {
                if (lookup.equals(LOOPBACK)) {
                    address.setSuccess(InetAddress.getLoopbackAddress());
                } else if (InetAddresses.isInetAddress(host)) {
                    address.setSuccess(InetAddresses.forString(host));
                } else {
                    THREADS.execute(() -> lookUp(host, address, loop));
                }
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> addresses) {
                throw new UnsupportedOperationException("A connection uses one address");
            }
        }.asAddressResolver();
    }

    static InetAddress current(Lookup lookup, String host, long second) throws UnknownHostException {
        return FreshNames.lookUp(lookup::addressOf, host, second);
    }

    private void lookUp(String host, Promise<InetAddress> address, Executor loop) {
        Runnable answer;
        try {
            InetAddress found = current(lookup, host, ThreadLoop.clockMs() / 1000);
            answer = () -> address.setSuccess(found);
        } catch (UnknownHostException e) {
            answer = () -> address.setFailure(e);
        }
        try {
            loop.execute(answer);
        } catch (RejectedExecutionException closed) {
            // Nobody waits any more. The promise would log an error if it found that out itself.
        }
    }
}
