package dev.tarn.log;

import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.security.Engines;
import dev.tarn.security.Keyring;
import dev.tarn.security.Keys;
import java.security.KeyStore;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives Kafka's clients and brokers the keyring's keys of the moment, which Kafka would read only once. The selectors that Tarn makes get
 * {@link TlsChannels}. Those that Kafka makes, for admins and the quorum, carry few bytes and get only the engines.
 */
public final class KafkaTls implements SslEngineFactory {
    /** Kafka counts the handshake in the time to connect, and a JVM's first handshakes are slow. */
    public static final int MAX_SETUP_MS = 4000;

    private static final Logger LOG = LoggerFactory.getLogger(KafkaTls.class);
    private static final String DIR = "tarn.security.dir";
    private static final String NAME = "tarn.security.name";
    private static final String IS_NODE = "tarn.security.is.node";

    private @Nullable Keyring keyring;

    /** The Kafka settings that put this class to use. */
    public static Map<String, String> settings(SecurityConfig security) {
        return Map.of(
                SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG,
                KafkaTls.class.getName(),
                DIR,
                security.dir(),
                NAME,
                security.name(),
                IS_NODE,
                String.valueOf(security.isNode()));
    }

    /** For a selector of a client or a follower, with TLS if the settings are those of {@link #settings}. */
    public static ChannelBuilder calling(AbstractConfig settings, Supplier<ChannelBuilder> plain) {
        Map<String, ?> given = settings.originals();
        return given.containsKey(DIR) ? new TlsChannels(keyring(given), true, Engines.BYTES_PER_KEY) : plain.get();
    }

    /** For a selector of a log node's port. It lets a connection carry more than a caller does, so that the caller ends it first. */
    public static ChannelBuilder accepting(AbstractConfig settings, ChannelBuilder plain) {
        Map<String, ?> given = settings.originals();
        return given.containsKey(DIR) ? new TlsChannels(keyring(given), false, Engines.BYTES_PER_KEY / 4 * 5) : plain;
    }

    private static Keyring keyring(Map<String, ?> settings) {
        return Keyring.of(new SecurityConfig(
                String.valueOf(settings.get(DIR)),
                String.valueOf(settings.get(NAME)),
                Boolean.parseBoolean(String.valueOf(settings.get(IS_NODE)))));
    }

    @Override
    public void configure(Map<String, ?> settings) {
        keyring = keyring(settings);
    }

    @Override
    public SSLEngine createClientSslEngine(String host, int port, String endpointIdentification) {
        SSLEngine engine = watched(keys -> Engines.calling(keys, host, port));
        // A broker begins by a handshake with itself, in which it names no host.
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm(endpointIdentification);
        engine.setSSLParameters(parameters);
        return engine;
    }

    @Override
    public SSLEngine createServerSslEngine(String host, int port) {
        return watched(Engines::acceptingCertified);
    }

    private SSLEngine watched(Function<Keys, SSLEngine> maker) {
        Keyring source = Objects.requireNonNull(keyring);
        SSLEngine engine = maker.apply(source.keys());
        source.watch(engine, KafkaTls::end);
        return engine;
    }

    /** Kafka takes a closed engine for a lost connection, and its client connects again. */
    static void end(SSLEngine engine) {
        try {
            engine.closeInbound();
        } catch (SSLException peerHadNotClosed) {
            LOG.debug("Ended a connection whose certificate no longer counts");
        }
        engine.closeOutbound();
    }

    @Override
    public boolean shouldBeRebuilt(Map<String, Object> settings) {
        return false;
    }

    @Override
    public Set<String> reconfigurableConfigs() {
        return Set.of();
    }

    @Override
    public @Nullable KeyStore keystore() {
        return null;
    }

    @Override
    public @Nullable KeyStore truststore() {
        return null;
    }

    @Override
    public void close() {}
}
