package dev.tarn.runner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A class named {@code *Test} or {@code *IT}. It is found by its source, so that one that wasn't compiled fails the run. */
record TestClass(Path module, String name) {
    private static final Pattern SOURCE = Pattern.compile("([^/]+/[^/]+)/src/test/java/(.+(?:Test|IT))\\.java");

    static List<TestClass> findAll(Path root) throws IOException {
        List<Path> sourceFolders;
        try (Stream<Path> modules =
                Files.find(root, 2, (path, _) -> Files.isDirectory(path.resolve("src/test/java")))) {
            sourceFolders =
                    modules.map(module -> module.resolve("src/test/java")).toList();
        }
        Stream.Builder<Path> files = Stream.builder();
        for (Path folder : sourceFolders) {
            try (Stream<Path> sources = Files.walk(folder)) {
                sources.forEach(files);
            }
        }
        return files.build()
                .sorted()
                .map(file -> SOURCE.matcher(root.relativize(file).toString()))
                .filter(Matcher::matches)
                .map(source -> new TestClass(
                        root.resolve(source.group(1)), source.group(2).replace(File.separatorChar, '.')))
                .toList();
    }

    String simpleName() {
        return name.substring(name.lastIndexOf('.') + 1);
    }

    /** Whether the whole class is tagged long. Then a shorter run needn't start a JVM to find that out. */
    boolean isLong() throws IOException {
        Path source = module.resolve("src/test/java").resolve(name.replace('.', File.separatorChar) + ".java");
        return Files.readAllLines(source).contains("@Tag(\"long\")");
    }

    boolean isEndToEnd() {
        return name.endsWith("IT");
    }
}
