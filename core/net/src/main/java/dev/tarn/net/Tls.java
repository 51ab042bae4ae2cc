package dev.tarn.net;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.net.HostAndPort;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.security.Keyring;
import dev.tarn.security.Keys;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.UncheckedIOException;
import java.util.function.Function;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts TLS on channels, with the keys of the moment. Netty uses BoringSSL where it loads, and else the JDK's. */
public final class Tls {
    private static final Logger LOG = LoggerFactory.getLogger(Tls.class);

    private static final LoadingCache<Keys, SslContext> CALLING = contexts(keys -> SslContextBuilder.forClient()
            .keyManager(keys.own().key(), keys.own().certificate())
            .endpointIdentificationAlgorithm("HTTPS")
            .protocols(Keys.PROTOCOL));
    private static final LoadingCache<Keys, SslContext> MUTUAL =
            contexts(keys -> serving(keys).clientAuth(ClientAuth.REQUIRE).protocols(Keys.PROTOCOL));
    private static final LoadingCache<Keys, SslContext> ONE_WAY =
            contexts(keys -> serving(keys).protocols(Keys.PROTOCOL, "TLSv1.2"));

    private final Keyring keyring;

    private Tls(Keyring keyring) {
        this.keyring = keyring;
    }

    /** Null for a plain cluster. */
    public static @Nullable Tls of(ClusterConfig cluster) {
        SecurityConfig security = cluster.security();
        if (security == null) {
            return null;
        }
        Keyring keyring = Keyring.of(security);
        keyring.requireCluster(cluster.id());
        return new Tls(keyring);
    }

    public Keyring keyring() {
        return keyring;
    }

    /** For callers that log in by password. */
    public void acceptAnyone(Channel channel) {
        accept(channel, ONE_WAY);
    }

    /** Returns the engine that will know the caller. */
    SSLEngine acceptCertified(Channel channel) {
        return watch(channel, accept(channel, MUTUAL));
    }

    /** The handler behind TLS to a node that must prove to be this host. */
    ChannelHandler callTo(HostAndPort node, ChannelHandler next) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                SslHandler handler = CALLING.getUnchecked(keyring.keys())
                        .newHandler(channel.alloc(), node.getHost(), node.getPort());
                channel.pipeline().addLast(handler, next);
                watch(channel, handler.engine());
            }
        };
    }

    /** Loads the library now, rather than on a network thread while the first call's time runs out. */
    void prepareToCall() {
        CALLING.getUnchecked(keyring.keys());
    }

    private SSLEngine accept(Channel channel, LoadingCache<Keys, SslContext> contexts) {
        SSLEngine engine = contexts.getUnchecked(keyring.keys()).newEngine(channel.alloc());
        channel.pipeline().addFirst(new SslHandler(engine) {
            // Anyone who reaches the port can cause these, so they must not fill the log.
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) throws Exception {
                if (Throwables.getCausalChain(cause).stream().anyMatch(SSLException.class::isInstance)) {
                    // Only the kind of failure: its message may quote a password that was sent in the clear.
                    LOG.debug(
                            "TLS with {} failed: {}",
                            channel.remoteAddress(),
                            Throwables.getRootCause(cause).getClass().getSimpleName());
                    context.close();
                } else {
                    super.exceptionCaught(context, cause);
                }
            }
        });
        return engine;
    }

    private SSLEngine watch(Channel channel, SSLEngine engine) {
        keyring.watch(engine, unused -> Sockets.close(channel));
        channel.closeFuture().addListener(closed -> keyring.forget(engine));
        return engine;
    }

    private static SslContextBuilder serving(Keys keys) {
        return SslContextBuilder.forServer(keys.own().key(), keys.own().certificate());
    }

    private static LoadingCache<Keys, SslContext> contexts(Function<Keys, SslContextBuilder> builder) {
        return CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(keys -> {
            try {
                return builder.apply(keys).trustManager(keys.authorities()).build();
            } catch (SSLException e) {
                throw new UncheckedIOException(e);
            }
        }));
    }
}
