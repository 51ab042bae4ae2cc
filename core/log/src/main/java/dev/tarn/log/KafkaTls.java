package dev.tarn.log;

import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.security.Keyring;
import dev.tarn.security.Keys;
import java.security.KeyStore;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives Kafka's clients and brokers the keyring's keys of the moment. Kafka's own would read them only once. */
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

    @Override
    public void configure(Map<String, ?> settings) {
        keyring = Keyring.of(new SecurityConfig(
                String.valueOf(settings.get(DIR)),
                String.valueOf(settings.get(NAME)),
                Boolean.parseBoolean(String.valueOf(settings.get(IS_NODE)))));
    }

    @Override
    public SSLEngine createClientSslEngine(String host, int port, String endpointIdentification) {
        SSLEngine engine = newEngine(host, port);
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm(endpointIdentification);
        engine.setSSLParameters(parameters);
        return engine;
    }

    @Override
    public SSLEngine createServerSslEngine(String host, int port) {
        SSLEngine engine = newEngine(host, port);
        engine.setUseClientMode(false);
        engine.setNeedClientAuth(true);
        return engine;
    }

    private SSLEngine newEngine(String host, int port) {
        Keyring source = Objects.requireNonNull(keyring);
        SSLEngine engine = source.keys().newContext().createSSLEngine(host, port);
        engine.setEnabledProtocols(new String[] {Keys.PROTOCOL});
        source.watch(engine, KafkaTls::end);
        return engine;
    }

    /** Kafka takes a closed engine for a lost connection, and its client connects again. */
    private static void end(SSLEngine engine) {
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
