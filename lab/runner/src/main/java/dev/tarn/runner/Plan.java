package dev.tarn.runner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.tarn.runner.Execution.Outcome;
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

/** Divides the test classes into jobs by scripts/test-plan.txt, which explains its columns, and books them as measured. */
final class Plan {
    static final String FILE = "scripts/test-plan.txt";

    /** A new job is booked so until it has shown what it uses. */
    private static final Usage UNMEASURED_END_TO_END = new Usage(200, 320, 3000);

    private static final Usage UNMEASURED_OTHER = new Usage(60, 100, 2000);

    /** With no cores of its own, a job shares those that are left. */
    private record Line(int ownCores, int parts, boolean atOnce, List<String> names) {
        static Line parse(List<String> words) {
            int ownCores = words.get(0).equals("-") ? 0 : Integer.parseInt(words.get(0));
            boolean atOnce = words.get(1).equals("&");
            return new Line(
                    ownCores, atOnce ? 1 : Integer.parseInt(words.get(1)), atOnce, words.subList(2, words.size()));
        }

        boolean isScript() {
            return names.getFirst().contains("/");
        }
    }

    /** The classes that have this in common share a JVM. */
    private record Group(Path module, boolean endToEnd, Line line) {
        String name() {
            return module.getFileName() + "-" + line.names().getFirst()
                    + (line.names().size() > 1 ? "-etc" : "");
        }
    }

    private final Path root;
    private final List<Line> lines;
    private final List<TestClass> classes;
    private final Measurements measurements;

    Plan(Path root) throws IOException {
        this.root = root;
        this.classes = TestClass.findAll(root);
        this.lines = table(root.resolve(FILE)).stream().map(Line::parse).toList();
        this.measurements = Measurements.read(root.resolve(Measurements.FILE));
    }

    /** The words of each line that isn't blank or a comment. */
    static List<List<String>> table(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .map(line -> List.of(line.strip().split("\\s+", -1)))
                .toList();
    }

    /** The linters, and every class. */
    List<Job> everything(boolean withLongTests) throws IOException {
        List<TestClass> chosen = new ArrayList<>();
        for (TestClass test : classes) {
            if (withLongTests || !test.isLong()) {
                chosen.add(test);
            }
        }
        return Stream.concat(testJobs(chosen, _ -> "").stream(), scriptJobs()).toList();
    }

    /** The measurements for the next run. */
    Measurements measuredBy(List<Outcome> outcomes) {
        Stream<String> groups = classes.stream().map(test -> groupOf(test).name());
        return measurements.updated(
                outcomes, Stream.concat(groups, scriptJobs().map(Job::group)).collect(toSet()));
    }

    private Stream<Job> scriptJobs() {
        return lines.stream().filter(Line::isScript).map(line -> {
            String script = line.names().getFirst();
            String name = script.replace('/', '-');
            return new Job(name, name, cost(name, line, UNMEASURED_OTHER), root, List.of("./" + script), false);
        });
    }

    private Cost cost(String group, Line line, Usage ifUnmeasured) {
        Cost cost = measurements
                .of(group)
                .map(usage -> Cost.of(usage, line.parts()))
                .orElse(Cost.of(ifUnmeasured, 1).asGuess());
        return line.ownCores() == 0 ? cost : cost.onOwnCores(line.ownCores());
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
            String name = group.name();
            Cost cost = cost(name, group.line(), group.endToEnd() ? UNMEASURED_END_TO_END : UNMEASURED_OTHER);
            int parts = group.line().parts();
            for (int part = 1; part <= parts; part++) {
                List<String> command = java(group);
                command.addAll(List.of(TestJvm.class.getName(), String.valueOf(part), String.valueOf(parts)));
                members.forEach(test -> command.add(test.name() + methodsOf.apply(test.simpleName())));
                jobs.add(new Job(parts == 1 ? name : name + "-" + part, name, cost, group.module(), command, true));
            }
        }
        return jobs;
    }

    private Group groupOf(TestClass test) {
        Line unlisted = new Line(0, 1, false, List.of(test.isEndToEnd() ? test.simpleName() : "unit"));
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
        if (group.line().atOnce()) {
            command.add("-D" + TestJvm.AT_ONCE + "=true");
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
