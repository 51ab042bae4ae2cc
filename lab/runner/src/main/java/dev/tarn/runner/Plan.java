package dev.tarn.runner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Divides the test classes into jobs, by scripts/test-plan.txt. That file explains its columns. */
final class Plan {
    static final String FILE = "scripts/test-plan.txt";

    private static final Cost UNLISTED_END_TO_END = new Cost(200, 2, false);
    private static final Cost UNLISTED_UNIT_TESTS = new Cost(30, 1.5, false);

    private record Line(Cost cost, int parts, List<String> names) {
        static Line parse(String text) {
            List<String> words = List.of(text.strip().split("\\s+", -1));
            String cores = words.get(1);
            Cost cost = new Cost(
                    Integer.parseInt(words.get(0)), Double.parseDouble(cores.replace("!", "")), cores.endsWith("!"));
            return new Line(cost, Integer.parseInt(words.get(2)), words.subList(3, words.size()));
        }

        boolean isScript() {
            return names.getFirst().contains("/");
        }
    }

    /** The classes that have this in common share a JVM. */
    private record Group(Path module, boolean endToEnd, Line line) {}

    private final Path root;
    private final List<Line> lines;
    private final List<TestClass> classes;

    Plan(Path root) throws IOException {
        this.root = root;
        this.classes = TestClass.findAll(root);
        this.lines = Files.readAllLines(root.resolve(FILE)).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .map(Line::parse)
                .toList();
    }

    /** The linters, and every class. */
    List<Job> everything() throws IOException {
        List<Job> jobs = testJobs(classes, _ -> "");
        for (Line line : lines) {
            if (line.isScript()) {
                String script = line.names().getFirst();
                jobs.add(new Job(script.replace('/', '-'), line.cost(), root, List.of("./" + script), false));
            }
        }
        return jobs;
    }

    /** The classes given as {@code CLASS} or {@code CLASS#METHOD+METHOD}. */
    List<Job> only(List<String> wanted) throws IOException {
        var methods = new LinkedHashMap<String, String>();
        for (String each : wanted) {
            String[] parts = each.split("#", 2);
            methods.merge(parts[0], parts.length == 1 ? "*" : parts[1], (first, second) -> first + "+" + second);
        }
        return testJobs(
                classes.stream()
                        .filter(test -> methods.containsKey(test.simpleName()))
                        .toList(),
                name -> "#" + methods.get(name));
    }

    private List<Job> testJobs(List<TestClass> chosen, UnaryOperator<String> methodsOf) throws IOException {
        List<Job> jobs = new ArrayList<>();
        for (var entry : chosen.stream()
                .collect(groupingBy(this::groupOf, LinkedHashMap::new, toList()))
                .entrySet()) {
            Group group = entry.getKey();
            List<TestClass> members = entry.getValue();
            String name = group.module().getFileName() + "-"
                    + members.getFirst().simpleName() + (members.size() > 1 ? "-etc" : "");
            int parts = group.line().parts();
            for (int part = 1; part <= parts; part++) {
                List<String> command = java(group);
                command.addAll(List.of(TestJvm.class.getName(), String.valueOf(part), String.valueOf(parts)));
                members.forEach(test -> command.add(test.name() + methodsOf.apply(test.simpleName())));
                jobs.add(new Job(
                        parts == 1 ? name : name + "-" + part, group.line().cost(), group.module(), command, true));
            }
        }
        return jobs;
    }

    private Group groupOf(TestClass test) {
        Line unlisted = test.isEndToEnd()
                ? new Line(UNLISTED_END_TO_END, 1, List.of(test.name()))
                : new Line(UNLISTED_UNIT_TESTS, 1, List.of());
        return new Group(
                test.module(),
                test.isEndToEnd(),
                lines.stream()
                        .filter(line -> line.names().contains(test.simpleName()))
                        .findFirst()
                        .orElse(unlisted));
    }

    private List<String> java(Group group) throws IOException {
        Path target = group.module().resolve("target");
        Path dependencies = classPathFile(target);
        // End-to-end tests run the module's jar, which may be shaded.
        String jar = dependencies.toString().replaceFirst("\\.classpath$", ".jar");
        String classPath = String.join(
                File.pathSeparator,
                target.resolve("test-classes").toString(),
                group.endToEnd() ? jar : target.resolve("classes").toString(),
                Files.readString(dependencies).strip(),
                System.getProperty("java.class.path"));
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + root.resolve("scripts/test.options"),
                "-Dtarn.home=" + root.resolve("build"),
                "-Dtarn.jar=" + jar,
                "-cp",
                classPath));
        if (group.endToEnd()) {
            // Test clusters are too short-lived to repay the optimising compiler.
            command.addAll(0, List.of("env", "TARN_CROWDED=1"));
        }
        Path ownOptions = group.module().resolve("src/test/jvm.options");
        if (Files.exists(ownOptions)) {
            command.add("@" + ownOptions);
        }
        Stream.of(System.getenv().getOrDefault("TARN_TEST_OPTS", "").split(" ", -1))
                .filter(flag -> !flag.isEmpty())
                .forEach(command::add);
        return command;
    }

    /** Maven's profile "tests" writes it, under the name of the module's jar. */
    private static Path classPathFile(Path target) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(target, "*.classpath")) {
            for (Path file : files) {
                return file;
            }
        }
        throw new IOException("Maven wrote no class path into " + target);
    }
}
