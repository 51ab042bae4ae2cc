package dev.tarn.embedded;

import static dev.tarn.client.TarnClient.await;

import com.google.common.base.Suppliers;
import com.google.common.io.Closer;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.server.Threads;
import dev.tarn.server.work.Resources;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A dataset, or some of its partitions, held in this process as one more follower of the servers. Its handles are
 * the client's own, with the same promises and sessions. A read that it can't answer goes to the servers, as do writes.
 * It is thread-safe. Close it before its client.
 */
public final class EmbeddedReader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedReader.class);
    private static final int THREADS_PER_POOL = 2;
    private static final long CLOSE_SECONDS = 10;

    private final Closer parts;
    private final EmbeddedCore core;
    private final Supplier<CompletableFuture<Void>> closing = Suppliers.memoize(this::beginClosing);
    private Runnable removeMeters = () -> {};

    private EmbeddedReader(TarnClient client, EmbeddedOptions options, UnaryOperator<Transport> network, Closer parts) {
        this.parts = parts;

        Optional<Long> memory = Optional.of(options.maxMemoryBytes()).filter(bytes -> bytes > 0);
        Resources resources = new Threads(client.cluster(), "tarn-embedded", THREADS_PER_POOL, network, parts)
                .resources(
                        this::giveUp,
                        client.log(),
                        new SimpleMeterRegistry(),
                        Threads.machine(Optional.empty(), memory));
        ExecutorService mayBlock = Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name("tarn-embedded-wait-", 1).factory());
        parts.register(mayBlock::shutdown);
        core = new EmbeddedCore(client, options, resources, Threads.memory(memory), mayBlock, new SecureRandom());
        if (options.meters() != null) {
            addMeters(options.meters(), Tags.of("dataset", options.dataset()));
        }
    }

    /**
     * Returns once it has caught up, from what its directory holds or from nothing. Throws UNAVAILABLE, with the cause, if
     * that takes longer than the timeout; what it has copied by then stays for the next try.
     */
    public static EmbeddedReader open(TarnClient client, EmbeddedOptions options, Duration timeout) {
        EmbeddedReader reader = start(client, options);
        try {
            await(reader.ready().completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS));
            EmbeddedStatus status = reader.status();
            if (!status.ready()) {
                throw new TarnException(
                        ErrorCode.UNAVAILABLE,
                        "The embedded reader of " + options.dataset() + " did not catch up in " + timeout.toMillis()
                                + " ms. It holds " + status.diskBytes() + " bytes. "
                                + status.troubles().stream().findFirst().orElse(""));
            }
            return reader;
        } catch (RuntimeException e) {
            reader.close();
            throw e;
        }
    }

    /**
     * Loads in the background, and the servers answer its reads until it is {@link #ready}. Throws if the dataset or a
     * partition doesn't exist, the user may not read it, or the directory is another's.
     */
    public static EmbeddedReader start(TarnClient client, EmbeddedOptions options) {
        return start(client, options, UnaryOperator.identity());
    }

    /** The same, with its calls to the servers passed through the caller's own transport, as for a fault test. */
    public static EmbeddedReader start(TarnClient client, EmbeddedOptions options, UnaryOperator<Transport> network) {
        check(client, options);
        Closer parts = Closer.create();
        try {
            return new EmbeddedReader(client, options, network, parts);
        } catch (RuntimeException e) {
            Threads.close(parts);
            throw e;
        }
    }

    private static void check(TarnClient client, EmbeddedOptions options) {
        Dataset dataset = await(client.admin().describe(options.dataset()));
        Set<Integer> chosen = options.partitions();
        int partitions = dataset.getSpec().getPartitions();
        if (chosen != null && Collections.max(chosen) >= partitions) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Dataset " + options.dataset() + " has partitions 0 to " + (partitions - 1) + ", and no "
                            + Collections.max(chosen));
        }
        checkRights(client.raw(options.dataset()));
    }

    /** Servers that are merely away are no reason not to start. */
    private static void checkRights(RawDataset dataset) {
        try {
            dataset.get(new byte[] {'0'}, ReadOptions.DEFAULT.withTimeout(Duration.ofSeconds(2)));
        } catch (TarnException e) {
            if (ReadRight.isDenial(e)) {
                throw e;
            }
        }
    }

    /** The process is the application's, so this ends the copy alone. */
    private void giveUp(Throwable cause) {
        LOG.error("An embedded reader has failed, and leaves its reads to the servers", cause);
        core.close();
    }

    private void addMeters(MeterRegistry registry, Tags tags) {
        List<Meter> meters = List.of(
                gauge(registry, "ready", tags, status -> status.ready() ? 1 : 0),
                gauge(registry, "version", tags, EmbeddedStatus::version),
                gauge(registry, "lag.ms", tags, EmbeddedStatus::lagMs),
                gauge(registry, "disk.bytes", tags, EmbeddedStatus::diskBytes),
                reads(registry, tags.and("source", "local"), EmbeddedStatus::localReads),
                reads(registry, tags.and("source", "servers"), EmbeddedStatus::forwardedReads));
        removeMeters = () -> meters.forEach(registry::remove);
    }

    private Meter gauge(MeterRegistry registry, String name, Tags tags, ToDoubleFunction<EmbeddedStatus> value) {
        return Gauge.builder("tarn.embedded." + name, () -> value.applyAsDouble(status()))
                .tags(tags)
                .register(registry);
    }

    private Meter reads(MeterRegistry registry, Tags tags, ToDoubleFunction<EmbeddedStatus> count) {
        return FunctionCounter.builder("tarn.embedded.reads", this, reader -> count.applyAsDouble(reader.status()))
                .tags(tags)
                .register(registry);
    }

    /** The dataset's keys and values as bytes. */
    public RawDataset raw() {
        return core.raw();
    }

    public RecordDataset records() {
        return core.records();
    }

    /** Completes once it has first caught up, and answers reads itself. What is chained to it must not block. */
    public CompletableFuture<Void> ready() {
        return core.ready();
    }

    public EmbeddedStatus status() {
        return core.status();
    }

    /** Whether the key, as a {@link RawDataset} takes it, is in one of its partitions. False until it is ready. */
    public boolean holds(byte[] key) {
        return core.holds(key);
    }

    /** From now on, until the reader is closed. Each listener goes at its own pace. */
    public void listen(ChangeListener listener) {
        core.listen(listener);
    }

    /**
     * Gives each row that the reader holds to the action, in no order, and returns their version. Each partition is read
     * as it was at one moment. Throws UNAVAILABLE if the reader is not ready, a partition is damaged or being fetched again, or the
     * version is retired meanwhile, and the servers' refusal once the user's right has ended.
     */
    public long scan(Consumer<Row> action) {
        return core.scan(action, TarnClient::await);
    }

    /**
     * Its files stay for the next start. Its handles go on reading, from the servers. If a slow disk takes over 10 s, it
     * returns, and the directory is freed later.
     */
    @Override
    public void close() {
        closing.get()
                .copy()
                .completeOnTimeout(null, CLOSE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** The threads must run until the files are closed. */
    private CompletableFuture<Void> beginClosing() {
        removeMeters.run();
        return core.close()
                .whenCompleteAsync(
                        (_, _) -> Threads.close(parts),
                        Thread.ofPlatform().daemon().name("tarn-embedded-close")::start);
    }
}
