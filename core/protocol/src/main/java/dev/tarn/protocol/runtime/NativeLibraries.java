package dev.tarn.protocol.runtime;

import com.github.luben.zstd.util.Native;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads native code as a node or client starts. Left alone, each library unpacks itself into the temporary folder when
 * a value first needs it, which fails in a container with a read-only root.
 */
public final class NativeLibraries {
    private static final String SHARED_MEMORY = "/dev/shm";

    /** Where Netty and Snappy unpack theirs. Kafka's LZ4 falls back on Java by itself. */
    private static final List<String> FOLDER_PROPERTIES =
            List.of("io.netty.native.workdir", "org.xerial.snappy.tempdir");

    private static @Nullable Path usable;

    private NativeLibraries() {}

    /**
     * Loads zstd, without which compressed values can't be read, and points the other libraries at the same folder. It
     * must come before any use of Netty.
     *
     * @param ownFolders are tried after the temporary folder. Nothing stays in them
     * @return a folder for short-lived files
     */
    public static synchronized Path load(String... ownFolders) {
        if (usable == null) {
            String temporary = System.getProperty("java.io.tmpdir");
            List<String> folders = new ArrayList<>(List.of(System.getProperty("ZstdTempFolder", temporary)));
            folders.addAll(Arrays.asList(ownFolders));
            folders.add(SHARED_MEMORY);
            String found = loadFromFirstOf(folders);
            if (!found.equals(temporary)) {
                FOLDER_PROPERTIES.forEach(name -> System.getProperties().putIfAbsent(name, found));
            }
            usable = Path.of(found);
        }
        return usable;
    }

    private static String loadFromFirstOf(List<String> folders) {
        List<String> failures = new ArrayList<>();
        for (String folder : folders) {
            try {
                Native.load(new File(folder));
                return folder;
            } catch (LinkageError failure) {
                failures.add(folder + " (" + failure.getMessage() + ")");
            }
        }
        throw new TarnException(
                ErrorCode.INVALID,
                "Tarn can't start, since it can't load its native libraries. Set java.io.tmpdir to a folder that"
                        + " can be written and isn't mounted noexec. It tried " + String.join(", ", failures));
    }
}
