package dev.tarn.cli.node;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import dev.tarn.cli.Tarn;
import dev.tarn.net.ConnectionLimit;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.security.Keyring;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Serves /metrics, /live and /ready for a node or a feed. It starts first, and isn't ready until its owner says so. */
public final class MonitoringServer implements Closeable {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final JvmGcMetrics collections = new JvmGcMetrics();
    private final @Nullable MonitoringTls tls;
    private final HttpServer http;
    private volatile BooleanSupplier ready = () -> false;
    private volatile BooleanSupplier drained = () -> false;

    MonitoringServer(NodeConfig node, @Nullable SecurityConfig security) {
        this(
                HostAndPort.fromParts(node.listen(), node.metricsPort()),
                Tags.of("node", node.name(), "role", node.role().toString(), "region", node.region()),
                security);
        if (node.role() == Role.LOG || node.role() == Role.SERVER) {
            File dir = new File(node.dir());
            Gauge.builder("tarn.disk.free.bytes", dir::getUsableSpace).register(registry);
            Gauge.builder("tarn.disk.size.bytes", dir::getTotalSpace).register(registry);
        }
    }

    /** @param labels of every series */
    public MonitoringServer(HostAndPort address, Tags labels, @Nullable SecurityConfig security) {
        tls = security == null ? null : new MonitoringTls(Keyring.of(security));
        http = bind(address, tls);
        registry.config().commonTags(labels);
        collections.bindTo(registry);
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        Gauge.builder("tarn.release", () -> 1).tag("release", Tarn.release()).register(registry);
        Gauge.builder("tarn.ready", () -> ready.getAsBoolean() ? 1 : 0).register(registry);
        if (tls != null) {
            Gauge.builder("tarn.certificate.expiry", tls::expirySeconds)
                    .baseUnit("seconds")
                    .register(registry);
        }
        // A thread each, so that a stalled caller doesn't make the node look dead.
        http.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        http.createContext("/", this::handle);
        http.start();
    }

    public MeterRegistry registry() {
        return registry;
    }

    public void setReadiness(BooleanSupplier ready) {
        this.ready = ready;
    }

    void setDrained(BooleanSupplier drained) {
        this.drained = drained;
    }

    @Override
    public void close() {
        http.stop(0);
        collections.close();
    }

    private static HttpServer bind(HostAndPort where, @Nullable MonitoringTls tls) {
        // The JDK's server takes its limits only from these, and by default has none.
        System.setProperty("jdk.httpserver.maxConnections", String.valueOf(ConnectionLimit.withinDescriptors(256, 16)));
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        System.setProperty("sun.net.httpserver.maxRspTime", "30");
        try {
            InetSocketAddress address = new InetSocketAddress(where.getHost(), where.getPort());
            if (tls == null) {
                return HttpServer.create(address, 0);
            }
            HttpsServer https = HttpsServer.create(address, 0);
            https.setHttpsConfigurator(tls);
            return https;
        } catch (IOException e) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "Can't listen on " + where + " for monitoring: " + e.getMessage(), e);
        }
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            switch (exchange.getRequestURI().getPath()) {
                case "/metrics" -> {
                    if (tls == null || tls.knows(exchange)) {
                        reply(exchange, HTTP_OK, registry.scrape());
                    } else {
                        reply(exchange, HTTP_FORBIDDEN, "Metrics need the certificate of a user\n");
                    }
                }
                case "/live" -> reply(exchange, HTTP_OK, "live\n");
                case "/ready" -> {
                    // A restart or a rollout asks only whether the node works.
                    boolean heedsDrain =
                            !"ignore=drain".equals(exchange.getRequestURI().getQuery());
                    if (!ready.getAsBoolean()) {
                        reply(exchange, HTTP_UNAVAILABLE, "not ready\n");
                    } else if (heedsDrain && drained.getAsBoolean()) {
                        reply(exchange, HTTP_UNAVAILABLE, "drained\n");
                    } else {
                        reply(exchange, HTTP_OK, "ready\n");
                    }
                }
                case null, default -> reply(exchange, HTTP_NOT_FOUND, "Try /metrics, /live or /ready\n");
            }
        }
    }

    private static void reply(HttpExchange exchange, int status, String text) throws IOException {
        byte[] body = exchange.getRequestMethod().equals("HEAD") ? new byte[0] : text.getBytes(UTF_8);
        exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
        exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
        exchange.getResponseBody().write(body);
    }
}
