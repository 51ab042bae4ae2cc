package dev.tarn.reader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shaded jar, in a process of its own, against a secure cluster. */
class ReaderJarIT {
    private static final String JAR = System.getProperty("tarn.jar");
    private static final Path LIB = Path.of(System.getProperty("tarn.home"), "lib");
    private static final String DEPENDENCIES = "(avro|jackson-(core|databind|annotations)|slf4j-api|zstd-jni)-[0-9].*";

    @Test
    void itHasNoClassOrLibraryThatAnApplicationCouldHaveToo() throws IOException {
        try (ZipFile jar = new ZipFile(JAR)) {
            assertThat(jar.stream().filter(entry -> !entry.isDirectory()).map(ZipEntry::getName))
                    .filteredOn(name -> name.matches(".*\\.(class|so|jnilib|dll)|META-INF/services/.*"))
                    .isNotEmpty()
                    .allMatch(name -> name.matches("(META-INF/(services/|native/(lib)?))?dev.tarn.*"));
        }
    }

    /** Avro 1.12.0 brings Jackson 2.17, and these methods of a JsonNode came with 2.19. */
    @Test
    @KnownBug(value = "H109", failsWith = "the classes that need Jackson 2.19")
    void itNeedsNoNewerJacksonThanAvroBrings() throws IOException {
        assertThat(classesThatName(List.of(JAR), "valueStream|propertyStream|forEachEntry"))
                .as("the classes that need Jackson 2.19")
                .isEmpty();
    }

    /** Spring Boot 3 puts Netty 4.1 in the place of the client's. A renamed Netty has a prefix, and doesn't match. */
    @Test
    @KnownBug(value = "H109", failsWith = "the classes that need the application's Netty to be 4.2")
    void theClientThatWritesNeedsNoNewerNettyThanSpringBoot3Has() throws IOException {
        List<String> jars = classPath("tarn-(client|net)-.*");
        assertThat(classesThatName(jars, "(?<!/)io/netty/channel/(MultiThreadIoEventLoopGroup|IoHandlerFactory)"))
                .as("the classes that need the application's Netty to be 4.2")
                .isEmpty();
    }

    /** Of Tarn's own. A class file has the names of the classes and methods that it uses as plain text. */
    private static List<String> classesThatName(List<String> jars, String names) throws IOException {
        Pattern pattern = Pattern.compile(names);
        List<String> found = new ArrayList<>();
        for (String path : jars) {
            try (ZipFile jar = new ZipFile(path)) {
                for (ZipEntry entry : Collections.list(jar.entries())) {
                    if (entry.getName().matches("dev/tarn/(?!shaded/).*\\.class")
                            && pattern.matcher(
                                            new String(jar.getInputStream(entry).readAllBytes(), ISO_8859_1))
                                    .find()) {
                        found.add(entry.getName());
                    }
                }
            }
        }
        return found;
    }

    @Test
    void aServiceReadsWithSevenJarsAloneOrBesideItsOwnNettyKafkaAndProtobuf(@TempDir Path dir) throws IOException {
        Path rows = Files.write(
                dir.resolve("people.jsonl"),
                IntStream.range(0, 500)
                        .mapToObj(id -> "{\"id\":%d,\"age\":%d,\"bio\":\"%s\"}".formatted(id, id, "word ".repeat(100)))
                        .toList());
        try (TestCluster cluster = TestCluster.createSecure(1)) {
            cluster.tarn("local", "up", "--dir", cluster.file().getParent().toString());
            cluster.tarn("dataset", "create", "people", "--key", "id");
            cluster.tarn("push", "people", rows.toString(), "--compress");

            List<String> alone = classPath(DEPENDENCIES);
            assertThat(alone).hasSize(7);
            assertReads(alone, cluster.file().toString());
            assertReads(
                    classPath(DEPENDENCIES + "|(netty|kafka-clients|protobuf|guava)-.*"),
                    cluster.file().toString(),
                    "with its own Netty");
        }
    }

    private static List<String> classPath(String others) throws IOException {
        try (Stream<Path> jars = Files.list(LIB)) {
            return Stream.concat(
                            jars.filter(jar -> jar.getFileName().toString().matches(others))
                                    .map(Path::toString),
                            Stream.of(JAR))
                    .toList();
        }
    }

    private static void assertReads(List<String> classPath, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                String.join(File.pathSeparator, classPath),
                "src/test/resources/Service.java"));
        command.addAll(List.of(arguments));
        CommandResult result = CommandRunner.run(new ProcessBuilder(command), "");
        boolean epoll = System.getProperty("os.name").equals("Linux")
                && System.getProperty("os.arch").equals("amd64");
        assertThat(result.stdout())
                .as(result.stderr())
                .contains("read 500 null", "select {\"age\": 8}", "keys true", "native " + epoll + " true")
                .contains("can only read. To write, depend on tarn-client");
    }
}
