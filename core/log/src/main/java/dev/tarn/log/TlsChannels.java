package dev.tarn.log;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.tarn.security.Engines;
import dev.tarn.security.Keyring;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.Authenticator;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.KafkaPrincipalSerde;
import org.apache.kafka.common.security.authenticator.DefaultKafkaPrincipalBuilder;
import org.jspecify.annotations.Nullable;

/** Makes one selector's connections, on {@link TlsTransport}s. For that selector's thread. */
final class TlsChannels implements ChannelBuilder {
    private final Keyring keyring;
    private final boolean calls;
    private final long bytesPerKey;
    private final Supplier<TlsTransport.Scratch> scratch = Suppliers.memoize(TlsTransport.Scratch::new);

    /** @param bytesPerKey after which a connection ends before its next message, and Kafka opens another */
    TlsChannels(Keyring keyring, boolean calls, long bytesPerKey) {
        this.keyring = keyring;
        this.calls = calls;
        this.bytesPerKey = bytesPerKey;
    }

    @Override
    public KafkaChannel buildChannel(
            String id, SelectionKey key, int largestMessage, MemoryPool pool, ChannelMetadataRegistry registry) {
        SSLEngine engine = calls ? calling((SocketChannel) key.channel()) : Engines.acceptingCertified(keyring.keys());
        keyring.watch(engine, KafkaTls::end);
        return new Channel(id, engine, new TlsTransport(key, engine, scratch.get()), largestMessage, pool, registry);
    }

    /** The host is the name by which the address was found, without a reverse look-up. */
    private SSLEngine calling(SocketChannel channel) {
        Socket socket = channel.socket();
        String host = new InetSocketAddress(requireNonNull(socket.getInetAddress()), 0).getHostString();
        return Engines.calling(keyring.keys(), host, socket.getPort());
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}

    /** Kafka writes a message in pieces, and this sends them together. */
    private final class Channel extends KafkaChannel {
        private final SSLEngine engine;
        private final TlsTransport transport;
        private @Nullable NetworkSend message;
        private boolean isWorn;
        private boolean isClosed;

        Channel(
                String id,
                SSLEngine engine,
                TlsTransport transport,
                int largestMessage,
                MemoryPool pool,
                ChannelMetadataRegistry registry) {
            super(id, transport, () -> new Certified(transport), largestMessage, pool, registry);
            this.engine = engine;
            this.transport = transport;
        }

        @Override
        public void prepare() throws IOException {
            try {
                super.prepare();
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        }

        @Override
        public void setSend(NetworkSend next) {
            super.setSend(next);
            message = next;
            isWorn = transport.carriedBytes() >= bytesPerKey;
        }

        @Override
        public long write() throws IOException {
            if (isWorn) {
                throw new EOFException("The connection's keys are due to be replaced");
            }
            if (!transport.drain() || message == null || message.completed()) {
                return 0;
            }
            try {
                long written = super.write();
                transport.flush();
                return written;
            } finally {
                transport.discardGathered();
            }
        }

        @Override
        public @Nullable NetworkSend maybeCompleteSend() {
            NetworkSend sent = transport.isDrained() ? super.maybeCompleteSend() : null;
            if (sent != null) {
                message = null;
            }
            return sent;
        }

        @Override
        public void close() throws IOException {
            if (!isClosed) {
                isClosed = true;
                keyring.forget(engine);
                try {
                    super.close();
                } finally {
                    ReferenceCountUtil.release(engine);
                }
            }
        }
    }

    /** Names a caller by its certificate's subject, as Kafka does, but once and not for each request. */
    private static final class Certified implements Authenticator {
        private final Supplier<KafkaPrincipal> principal;

        Certified(TlsTransport transport) {
            principal = Suppliers.memoize(() -> new KafkaPrincipal(
                    KafkaPrincipal.USER_TYPE, transport.peerPrincipal().getName()));
        }

        @Override
        public void authenticate() {}

        @Override
        public KafkaPrincipal principal() {
            return principal.get();
        }

        @Override
        public Optional<KafkaPrincipalSerde> principalSerde() {
            return Optional.of(new DefaultKafkaPrincipalBuilder(null, null));
        }

        @Override
        public boolean complete() {
            return true;
        }

        @Override
        public void close() {}
    }
}
