package dev.tarn.spark;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.Cut;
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
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A push on the driver, for a job that needs its id or its version. Pass its {@link #id} to the write as the option {@code push}.
 */
public final class TarnPush implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TarnPush.class);
    /** Options are text, so this is how a write finds its push. */
    private static final Map<String, TarnPush> UNCLAIMED = new ConcurrentHashMap<>();

    final ClusterConfig cluster;
    final String region;
    final TarnClient client;
    final PushJob job;
    private @Nullable PushResult result;
    private boolean ended;

    TarnPush(Target target, AsOf asOf, PushOptions options) {
        this.cluster = target.cluster();
        this.region = target.region();
        this.client = TarnClient.connect(cluster, this.region);
        try {
            this.job = await(PushJob.begin(client, target.dataset(), asOf, 0, options));
        } catch (TarnException e) {
            client.close();
            throw e;
        }
    }

    /** Takes those options of a write that say where it goes and what it is, such as cluster, dataset, asOf and patch. */
    public static TarnPush begin(Map<String, String> options) {
        TarnPush push = new WriteOptions(new CaseInsensitiveStringMap(options)).begin();
        UNCLAIMED.put(push.id(), push);
        return push;
    }

    /**
     * What {@code tarn cut} prints, for the option asOf. Take it before the job reads its input.
     *
     * @param options cluster and dataset, and maybe region and user
     */
    public static String cut(Map<String, String> options) {
        Target target = Target.of(new CaseInsensitiveStringMap(options));
        try (TarnClient client = TarnClient.connect(target.cluster(), target.region())) {
            return await(Cut.take(client, target.dataset())).text();
        }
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
