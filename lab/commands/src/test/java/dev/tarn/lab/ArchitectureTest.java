package dev.tarn.lab;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses TARN = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.tarn");

    /** The code that the simulation runs, and must be able to repeat from a seed. */
    private static final String[] PROTOCOL_LOGIC = {
        "dev.tarn.protocol..",
        "dev.tarn.controller..",
        "dev.tarn.server..",
        "dev.tarn.client..",
        "dev.tarn.push..",
        "dev.tarn.embedded.."
    };

    /** The classes that give that logic its real clock, threads and sockets. */
    private static final Pattern WIRING = Pattern.compile(
            ".*\\.(\\w+Node|Threads|EmbeddedReader|TarnClient|ReadService|Resender|StreamScan|HiddenWrites|LogClock)(\\$.*)?");

    private static final Pattern NONDETERMINISTIC = Pattern.compile(String.join(
            "|",
            "java.lang.System.(currentTimeMillis|nanoTime|identityHashCode)\\(.*",
            "java.time.\\w+.(now|system\\w*)\\(.*",
            "java.lang.Thread.(<init>|sleep|ofPlatform|ofVirtual|startVirtualThread)\\(.*",
            "java.util.concurrent.(Executors|ForkJoinPool|ThreadLocalRandom)\\..*",
            "java.util.concurrent.CompletableFuture.(orTimeout|completeOnTimeout|delayedExecutor)\\(.*",
            "java.util.concurrent.CompletableFuture.\\w+Async\\((?!.*Executor).*",
            "java.util.(Random|SplittableRandom).<init>\\(\\)",
            "java.util.(Timer.<init>|UUID.randomUUID|random.RandomGenerator.getDefault)\\(.*",
            "java.lang.Math.random\\(\\)|java.security.SecureRandom\\..*|.*\\.parallel(Stream)?\\(\\)"));

    @ParameterizedTest(name = "{0} uses only {1}")
    @CsvSource(delimiter = '|', textBlock = """
            protocol   | protocol
            security   | protocol
            net        | protocol security
            log        | protocol security
            records    | protocol
            store      | protocol
            broker     | protocol security net log
            controller | protocol net log records
            server     | protocol net log records store
            client     | protocol net log records
            embedded   | protocol net records store server client
            push       | protocol log records client
            input      | protocol records log client push
            status     | protocol security records client
            gateway    | protocol security net log records client status
            local      | protocol security client
            """)
    void aModuleUsesOnlyThoseBelowIt(String module, String allowed) {
        List<String> prefixes = Stream.concat(Stream.of(module, "proto"), Stream.of(allowed.split(" ")))
                .map(name -> "dev.tarn." + name + ".")
                .toList();
        noClasses()
                .that()
                .resideInAPackage("dev.tarn." + module + "..")
                .should()
                .dependOnClassesThat(describe(
                        "are in another module",
                        (JavaClass used) -> used.getName().startsWith("dev.tarn.")
                                && prefixes.stream().noneMatch(used.getName()::startsWith)))
                .check(TARN);
    }

    @Test
    void modulesFormNoCycle() {
        slices().matching("dev.tarn.(*)..").should().beFreeOfCycles().check(TARN);
    }

    @Test
    void onlyTheLogModulesKnowKafka() {
        noClasses()
                .that()
                .resideOutsideOfPackages("dev.tarn.log..", "dev.tarn.broker..", "dev.tarn.input..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("org.apache.kafka..", "kafka..")
                .check(TARN);
    }

    @Test
    void onlyTheAdapterKnowsKafkasServer() {
        noClasses()
                .that()
                .resideInAPackage("dev.tarn.broker..")
                .and()
                .resideOutsideOfPackage("dev.tarn.broker.kafka")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("kafka..", "scala..")
                .check(TARN);
        noClasses()
                .that()
                .resideInAPackage("dev.tarn.broker.kafka")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("dev.tarn.broker")
                .check(TARN);
    }

    /** That clock leaves out a machine's suspension. */
    @Test
    void anExportsLagIsNotTakenFromTheMonotonicClock() {
        noClasses()
                .that()
                .resideInAPackage("dev.tarn.cli.export")
                .should()
                .callMethod(System.class, "nanoTime")
                .check(TARN);
    }

    @Test
    void protocolLogicHasNoClockThreadOrRandomnessOfItsOwn() {
        noClasses()
                .that()
                .resideInAnyPackage(PROTOCOL_LOGIC)
                .and()
                .haveNameNotMatching(WIRING.pattern())
                .should()
                .accessTargetWhere(describe(
                        "the target is a clock, a thread or unseeded randomness",
                        (JavaAccess<?> access) -> NONDETERMINISTIC
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .check(TARN);
    }
}
