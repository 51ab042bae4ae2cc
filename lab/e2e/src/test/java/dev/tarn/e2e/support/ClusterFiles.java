package dev.tarn.e2e.support;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.testing.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Searches every file of a local cluster, the nodes' own logs included. */
public final class ClusterFiles {
    private ClusterFiles() {}

    public static List<String> with(TestCluster cluster, String text) {
        return with(cluster.file().getParent(), text);
    }

    public static List<String> with(Path folder, String text) {
        List<String> found = new ArrayList<>();
        for (File file : com.google.common.io.Files.fileTraverser().depthFirstPreOrder(folder.toFile())) {
            try {
                // Kafka's indexes hold no keys, and are large.
                if (file.isFile()
                        && !file.getName().matches("[0-9]+\\.(time)?index")
                        && Files.readString(file.toPath(), ISO_8859_1).contains(text)) {
                    found.add(file.getPath());
                }
            } catch (IOException e) {
                assertThat(file).doesNotExist();
            }
        }
        return found;
    }
}
