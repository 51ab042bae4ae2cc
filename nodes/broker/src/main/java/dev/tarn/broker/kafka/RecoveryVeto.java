package dev.tarn.broker.kafka;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.log.KafkaLayout;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Until it is closed, keeps Kafka from dropping good records as it opens its logs. Kafka takes any I/O error there for
 * corruption, and empties the segment (KAFKA-21629). It takes a read that ends early for a torn write.
 *
 * <p>The only call that Kafka makes between deciding and cutting is to its logger. So this is a log filter that throws, at
 * any level of logging. {@code RecoveryVetoTest} fails if a new Kafka changes the messages.
 */
public final class RecoveryVeto extends TurboFilter implements AutoCloseable {
    private static final Pattern EMPTYING =
            Pattern.compile("\\[LogLoader partition=([^,]+),.*Deleting the corrupt segment", Pattern.DOTALL);
    private static final String SHORTENING = "Truncated {} invalid bytes at the end of segment {} during recovery";

    private final LoggerContext logging = (LoggerContext) LoggerFactory.getILoggerFactory();

    private RecoveryVeto() {}

    /** Kafka's start fails with an {@link IllegalStateException} in place of the cut. */
    public static RecoveryVeto impose() {
        RecoveryVeto veto = new RecoveryVeto();
        veto.start();
        veto.logging.addTurboFilter(veto);
        return veto;
    }

    @Override
    public FilterReply decide(
            @Nullable Marker marker,
            Logger logger,
            Level level,
            @Nullable String message,
            Object @Nullable [] arguments,
            @Nullable Throwable failure) {
        if (SHORTENING.equals(message) && arguments != null) {
            checkShortening(new File((String) arguments[1]), (Integer) arguments[0]);
        } else if (message != null) {
            Matcher emptying = EMPTYING.matcher(message);
            if (emptying.lookingAt() && isOurs(emptying.group(1))) {
                throw veto(emptying.group(1));
            }
        }
        return FilterReply.NEUTRAL;
    }

    /** Kafka may drop only what can't be read a second time either. */
    private static void checkShortening(File file, int bytes) {
        String folder = file.getParentFile().getName();
        try {
            if (isOurs(folder)
                    && new KafkaSegment(file.toPath(), LogFileUtils.offsetFromFile(file)).unreadableBytes() < bytes) {
                throw veto(folder);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static boolean isOurs(String folder) {
        return KafkaLayout.isGuarded(folder) || folder.startsWith(Topic.CLUSTER_METADATA_TOPIC_NAME);
    }

    private static IllegalStateException veto(String folder) {
        return new IllegalStateException("Kafka met an I/O error as it opened " + folder
                + ". No record was dropped. Check the disk and its free space, and start the node again");
    }

    @Override
    public void close() {
        logging.getTurboFilterList().remove(this);
    }
}
