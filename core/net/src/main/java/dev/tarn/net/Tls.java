package dev.tarn.net;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.security.Engines;
import dev.tarn.security.Keyring;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts TLS on channels, with the keys of the moment. */
public final class Tls {
    private static final Logger LOG = LoggerFactory.getLogger(Tls.class);

    private final Keyring keyring;
    private final long bytesPerKey;

    private Tls(Keyring keyring, long bytesPerKey) {
        this.keyring = keyring;
        this.bytesPerKey = bytesPerKey;
    }

    /** Null for a plain cluster. */
    public static @Nullable Tls of(ClusterConfig cluster) {
        SecurityConfig security = cluster.security();
        if (security == null) {
            return null;
        }
        Keyring keyring = Keyring.of(security);
        keyring.requireCluster(cluster.id());
        return new Tls(keyring, Engines.BYTES_PER_KEY);
    }

    Tls wearingOutAfter(long bytes) {
        return new Tls(keyring, bytes);
    }

    public Keyring keyring() {
        return keyring;
    }

    /** For a gateway's callers, which log in by password. */
    public void acceptAnyone(Channel channel) {
        SSLEngine engine = Engines.acceptingAnyone(keyring.keys(), channel.alloc());
        channel.pipeline().addFirst(new SslHandler(engine) {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) throws Exception {
                if (noteIfOfTls(channel, cause)) {
                    context.close();
                } else {
                    super.exceptionCaught(context, cause);
                }
            }
        });
    }

    /** Anyone who reaches a port can make TLS fail, so such failures must not fill the log. False for other failures. */
    static boolean noteIfOfTls(Channel channel, Throwable failure) {
        if (Throwables.getCausalChain(failure).stream().noneMatch(SSLException.class::isInstance)) {
            return false;
        }
        // Only the kind of failure: its message may quote a password that was sent in the clear.
        LOG.debug(
                "TLS with {} failed: {}",
                channel.remoteAddress(),
                Throwables.getRootCause(failure).getClass().getSimpleName());
        return true;
    }

    /** For a caller that must show a certificate. */
    TlsRecords acceptCertified(Channel channel) {
        return watch(channel, Engines.acceptingCertified(keyring.keys()));
    }

    /** For a node that must prove to be this host. */
    TlsRecords callTo(HostAndPort node, Channel channel) {
        return watch(channel, Engines.calling(keyring.keys(), node.getHost(), node.getPort()));
    }

    void prepareToCall() {
        Engines.prepareToCall(keyring.keys());
    }

    private TlsRecords watch(Channel channel, SSLEngine engine) {
        keyring.watch(engine, unused -> Sockets.close(channel));
        channel.closeFuture().addListener(closed -> keyring.forget(engine));
        return new TlsRecords(engine, bytesPerKey);
    }
}
