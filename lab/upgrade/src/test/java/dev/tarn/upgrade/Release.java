package dev.tarn.upgrade;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A built checkout, whose programs a test runs. */
record Release(Path checkout) {
    static final Release THIS = new Release(Path.of("../..").toAbsolutePath().normalize());

    private static final Path TEST_CLASSES = Path.of("target/test-classes").toAbsolutePath();

    ProcessBuilder tarn(String... args) {
        return command(List.of(checkout.resolve("build/tarn").toString()), args);
    }

    /** One of this module's programs, on the release's client library. */
    ProcessBuilder java(Class<?> main, String... args) {
        return java(Stream.of(checkout.resolve("build/lib/*").toString()), List.of(), main, args);
    }

    /** The same on Spark, with the release's data source. */
    ProcessBuilder spark(Class<?> main, String... args) {
        Stream<String> spark = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(entry -> !Path.of(entry).toAbsolutePath().startsWith(THIS.checkout));
        File[] source = checkout.resolve("clients/spark/target")
                .toFile()
                .listFiles((_, name) -> name.matches("tarn-spark-[0-9.]+jar"));
        return java(
                Stream.concat(Stream.of(source[0].toString()), spark),
                List.of("@" + THIS.checkout.resolve("clients/spark/src/test/jvm.options")),
                main,
                args);
    }

    private static ProcessBuilder java(Stream<String> libraries, List<String> flags, Class<?> main, String... args) {
        List<String> java = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "@" + THIS.checkout.resolve("scripts/test.options"),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                String.join(
                        File.pathSeparator,
                        Stream.concat(libraries, Stream.of(TEST_CLASSES.toString()))
                                .toList())));
        java.addAll(flags);
        java.add(main.getName());
        return command(java, args);
    }

    private static ProcessBuilder command(List<String> program, String... args) {
        return new ProcessBuilder(
                new ArrayList<>(Stream.concat(program.stream(), Stream.of(args)).toList()));
    }
}
