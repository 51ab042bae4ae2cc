package dev.tarn.input.s3;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The calls to one bucket, with the endpoint, region and credentials that AWS's own tools would use. */
final class Bucket implements AutoCloseable {
    /** The library tries a request a few times, but never its body, and gives up within a second. */
    private static final int TRIES_WITHOUT_PROGRESS = 8;

    private static final Duration FIRST_WAIT = Duration.ofMillis(100);

    final String name;
    private final S3Client client;

    Bucket(String name) {
        this.name = name;
        S3ClientBuilder builder = S3Client.builder().region(region());
        boolean isAws;
        try (S3Client asConfigured = builder.build()) {
            isAws = asConfigured.serviceClientConfiguration().endpointOverride().isEmpty();
        }
        // Other servers seldom have a host name for each bucket.
        client = builder.forcePathStyle(!isAws).crossRegionAccessEnabled(isAws).build();
    }

    private static Region region() {
        String ofCommandLine = System.getenv("AWS_DEFAULT_REGION");
        if (ofCommandLine != null && System.getenv("AWS_REGION") == null) {
            return Region.of(ofCommandLine);
        }
        try {
            return new DefaultAwsRegionProviderChain().getRegion();
        } catch (SdkClientException noneIsSet) {
            return Region.US_EAST_1;
        }
    }

    /** With a delimiter it lists one folder, and without one all that lies below. */
    List<Entry> list(String prefix, @Nullable String delimiter) {
        return patiently(() -> listOnce(prefix, delimiter));
    }

    private List<Entry> listOnce(String prefix, @Nullable String delimiter) {
        List<Entry> entries = new ArrayList<>();
        // XML can't carry every character of a key.
        client.listObjectsV2Paginator(request ->
                        request.bucket(name).prefix(prefix).delimiter(delimiter).encodingType("url"))
                .forEach(page -> {
                    page.contents()
                            .forEach(object -> entries.add(
                                    new Entry(object.key(), object.size(), object.eTag(), object.lastModified())));
                    page.commonPrefixes().forEach(folder -> entries.add(Entry.folder(folder.prefix())));
                });
        return entries;
    }

    boolean hasAny(String prefix) {
        return !patiently(() -> client.listObjectsV2(
                        request -> request.bucket(name).prefix(prefix).maxKeys(1)))
                .contents()
                .isEmpty();
    }

    Optional<Entry> find(String key) {
        try {
            HeadObjectResponse object = patiently(
                    () -> client.headObject(request -> request.bucket(name).key(key)));
            return Optional.of(new Entry(key, object.contentLength(), object.eTag(), object.lastModified()));
        } catch (S3Exception e) {
            if (e.statusCode() != 404) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Reads from the object as it was listed, or fails. After a broken connection it asks only for the rest. */
    ByteBuffer read(Entry object, long start, int length) {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        for (int tries = 0; bytes.hasRemaining(); ) {
            int before = bytes.position();
            try {
                fill(object, start + before, bytes);
            } catch (IOException | SdkException e) {
                int status = status(e);
                if (status == 404 || status == 412 || status == 416) {
                    throw changed(object);
                }
                tries = bytes.position() > before ? 0 : tries + 1;
                if (!waitToRetry(e, tries)) {
                    throw failure(object.key(), e);
                }
            }
        }
        return bytes.flip();
    }

    private <T> T patiently(Supplier<T> request) {
        for (int tries = 1; ; tries++) {
            try {
                return request.get();
            } catch (SdkException e) {
                if (lacksCredentials(e) || !waitToRetry(e, tries)) {
                    throw e;
                }
            }
        }
    }

    /** False at once if the failure is final. */
    private static boolean waitToRetry(Exception failure, int tries) {
        int status = status(failure);
        if ((status < 500 && status != 429) || tries == TRIES_WITHOUT_PROGRESS) {
            return false;
        }
        Uninterruptibles.sleepUninterruptibly(FIRST_WAIT.multipliedBy((1L << tries) - 1));
        return true;
    }

    private static int status(Exception failure) {
        return failure instanceof S3Exception refusal ? refusal.statusCode() : 500;
    }

    private static boolean lacksCredentials(Exception failure) {
        return String.valueOf(failure.getMessage()).startsWith("Unable to load credentials");
    }

    private void fill(Entry object, long start, ByteBuffer bytes) throws IOException {
        String range = start + "-" + (start + bytes.remaining() - 1);
        try (ResponseInputStream<GetObjectResponse> body = client.getObject(request ->
                request.bucket(name).key(object.key()).ifMatch(object.eTag()).range("bytes=" + range))) {
            // Not every server heeds the condition, or the range.
            if (!Entry.sameTag(object.eTag(), body.response().eTag())
                    || body.response().contentLength() != bytes.remaining()) {
                body.abort();
                throw changed(object);
            }
            while (bytes.hasRemaining()) {
                int read = body.read(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
                if (read < 0) {
                    throw new EOFException("The connection was closed early");
                }
                bytes.position(bytes.position() + read);
            }
        }
    }

    String url(String key) {
        return "s3://" + name + "/" + key;
    }

    TarnException failure(String key, Exception cause) {
        if (cause instanceof S3Exception refusal && refusal.statusCode() < 500) {
            return new TarnException(
                    refusal.statusCode() == 404 ? ErrorCode.NOT_FOUND : ErrorCode.INVALID,
                    url(key) + " can't be read: " + cause.getMessage(),
                    cause);
        }
        // The library's own message for that is two thousand characters long.
        String reason = lacksCredentials(cause)
                ? "there are no credentials. Set AWS_PROFILE, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
                : cause.getMessage();
        return new TarnException(ErrorCode.UNAVAILABLE, url(key) + " can't be read: " + reason, cause);
    }

    private TarnException changed(Entry object) {
        return new TarnException(
                ErrorCode.CONFLICT,
                url(object.key()) + " changed while the input was read. Wait until it is written or copied");
    }

    @Override
    public void close() {
        client.close();
    }
}
