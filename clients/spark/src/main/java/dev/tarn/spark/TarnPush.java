package dev.tarn.spark;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.TarnClient;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.control.AbortReasons;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.PushResult;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A push on the driver. Begin one before the job reads its inputs, and pass its {@link #id} to the write as the option
 * {@code push}: then exactly the writes streamed since the beginning win over the batch, whatever any clock says.
 */
public final class TarnPush implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TarnPush.class);
    /** Options are text, so this is how a write finds its push. */
    private static final Map<String, TarnPush> UNCLAIMED = new ConcurrentHashMap<>();

    final ClusterConfig cluster;
    final String region;
    final TarnClient client;
    final AsOf asOf;
    /** Whether the job has begun it by itself, as it does before it reads anything. */
    boolean precedesInput;

    final PushJob job;
    private @Nullable PushResult result;
    private boolean ended;

    TarnPush(Target target, AsOf asOf, PushOptions options) {
        this.cluster = target.cluster();
        this.region = target.region();
        this.asOf = asOf;
        this.client = TarnClient.connect(cluster, this.region);
        try {
            this.job = await(PushJob.begin(client, target.dataset(), asOf, 0, options));
        } catch (TarnException e) {
            client.close();
            throw e;
        }
    }

    /** Takes the cut at the stream's present end, so the job's input must have every earlier write. Only the driver needs the cluster file. */
    public static TarnPush begin(String clusterFile, String region, String dataset) {
        return begin(clusterFile, null, region, dataset);
    }

    /** As a user of a secure cluster, whose files the executors must have at the same paths as the driver. */
    public static TarnPush begin(String clusterFile, @Nullable String user, String region, String dataset) {
        return begin(clusterFile, user, region, dataset, PushOptions.DEFAULT);
    }

    /** The same for a patch, or a push with a label. */
    public static TarnPush begin(
            String clusterFile, @Nullable String user, String region, String dataset, PushOptions options) {
        TarnPush push = new TarnPush(Target.of(clusterFile, user, region, dataset), AsOf.NOW, options);
        push.precedesInput = true;
        UNCLAIMED.put(push.id(), push);
        return push;
    }

    static TarnPush claim(String id) {
        TarnPush push = UNCLAIMED.remove(id);
        if (push == null) {
            throw new IllegalArgumentException("Push " + id + " was not begun on this driver, or has been used");
        }
        return push;
    }

    /** As {@code tarn versions} and {@code tarn activate} spell it. */
    public String id() {
        return HexFormat.of().toHexDigits(job.target().pushId());
    }

    /** The version that the write made, or 0 if the push is held. */
    public synchronized long version() {
        if (result == null) {
            throw new IllegalStateException("The push has not been written");
        }
        return result.version();
    }

    synchronized void succeed(PushResult done) {
        result = done;
        LOG.info(
                "Push {} has {} keys, and is {}",
                id(),
                done.keys(),
                done.held() ? "held" : "version " + done.version());
        end();
    }

    synchronized void abort(String reason) {
        try {
            if (!ended) {
                await(job.abort(reason));
            }
        } catch (TarnException e) {
            LOG.warn("Push {} could not be aborted: {}", id(), e.getMessage());
        } finally {
            end();
        }
    }

    private void end() {
        if (!ended) {
            ended = true;
            UNCLAIMED.remove(id());
            client.close();
        }
    }

    /** Aborts the push unless it has been written. */
    @Override
    public void close() {
        abort(AbortReasons.UNWRITTEN);
    }
}
