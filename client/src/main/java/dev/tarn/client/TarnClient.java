package dev.tarn.client;

import dev.tarn.log.Log;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;

/** A connection to a cluster from one region. It is thread-safe; one is enough for a process. */
public final class TarnClient implements AutoCloseable {
    /** Returns once the client has the routing map. Throws UNAVAILABLE if no node gives it. */
    public static TarnClient connect(Path clusterFile, String region) {
        throw new UnsupportedOperationException();
    }

    public static TarnClient connect(ClusterConfig cluster, String region) {
        throw new UnsupportedOperationException();
    }

    /** Returns at once, and connects in the background for as long as it takes. See {@link #ready}. */
    public static TarnClient start(ClusterConfig cluster, String region) {
        throw new UnsupportedOperationException();
    }

    /** A client on the given parts, such as a simulation's. Closing it closes none of them. */
    public static TarnClient start(
            ClusterConfig cluster, String region, Loop loop, Transport transport, Log log, RandomGenerator random) {
        throw new UnsupportedOperationException();
    }

    /** Waits for any of the client's futures, and throws its failure as a TarnException. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw TarnException.from(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TarnException(ErrorCode.OUTCOME_UNKNOWN, "Interrupted while waiting for the cluster", e);
        }
    }

    /** Whether the client has a routing map. */
    public boolean ready() {
        throw new UnsupportedOperationException();
    }

    /** A dataset's keys and values as bytes. The handle is cheap, and follows the name if the dataset is replaced. */
    public RawDataset raw(String dataset) {
        throw new UnsupportedOperationException();
    }

    public Admin admin() {
        throw new UnsupportedOperationException();
    }

    /** The log, for a push. It connects on first use, and closes with the client. */
    public Log log() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
