package dev.tarn.store;

import static dev.tarn.store.Fixtures.ATTEMPT;
import static dev.tarn.store.Fixtures.append;
import static dev.tarn.store.Fixtures.applyPut;
import static dev.tarn.store.Fixtures.assertFails;
import static dev.tarn.store.Fixtures.block;
import static dev.tarn.store.Fixtures.manifest;
import static dev.tarn.store.Fixtures.read;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.store.base.Base;
import dev.tarn.store.file.FileAppender;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.stream.StreamStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A limit on file size stands in for a full disk: the kernel takes part of a write, then refuses. */
class FullDiskTest {
    @TempDir
    Path dir;

    @Test
    void aFailedWriteChangesNothingAndTheNextSucceeds() throws Exception {
        Process process = new ProcessBuilder(
                        "bash",
                        "-c",
                        "ulimit -f 64 && exec \"$@\"",
                        "bash",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:-UsePerfData",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FullDiskTest.class.getName(),
                        dir.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();

        try (Base base = Base.open(dir.resolve("base"));
                StreamStore stream = StreamStore.open(dir.resolve("stream"), 4096)) {
            assertThat(base.position()).isEqualTo(1);
            base.seal(manifest(1, block(ATTEMPT, 0, 2200)), 0);
            assertThat(read(stream, base, 0, 3)).containsExactly("before", "after", "base-2");
        }
    }

    /** Linux refuses to sync a device. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aFailedSyncIsDamageButAFileThatCantBeOpenedIsNot() {
        assertFails(ErrorCode.CORRUPT, () -> StoreFiles.sync(Path.of("/dev/null")));
        assertFails(ErrorCode.UNAVAILABLE, () -> StoreFiles.sync(dir.resolve("missing")));
    }

    private static void failWhileGathering(Path file) {
        FileAppender appender = new FileAppender(file, 0);
        appender.gather();
        appender.append(List.of(UTF_8.encode("before, ")));
        assertFails(
                ErrorCode.UNAVAILABLE, () -> appender.append(List.of(ByteBuffer.allocate(FileAppender.PAGE_BYTES))));
        appender.append(List.of(UTF_8.encode("after")));
        appender.writeUpTo(Long.MAX_VALUE);
        assertThat(file).hasContent("before, after");
    }

    public static void main(String[] args) {
        failWhileGathering(Path.of(args[0], "gathered"));
        Base base = Base.open(Path.of(args[0], "base"));
        assertFails(ErrorCode.UNAVAILABLE, () -> append(base, block(ATTEMPT, 0, 10), block(ATTEMPT, 10, 10_000)));
        assertThat(base.position()).isZero();
        append(base, block(ATTEMPT, 0, 2200));
        assertFails(ErrorCode.UNAVAILABLE, () -> base.seal(manifest(1, block(ATTEMPT, 0, 2200)), 0));
        assertThat(base.sealed()).isFalse();

        StreamStore stream = StreamStore.open(Path.of(args[0], "stream"), 4096);
        applyPut(stream, 0, "before");
        assertFails(ErrorCode.UNAVAILABLE, () -> applyPut(stream, 0, "x".repeat(100_000)));
        assertThat(stream.state().position()).isEqualTo(1);
        assertThat(read(stream, null, 0, 1)).containsExactly("before");
        applyPut(stream, 1, "after");
    }
}
