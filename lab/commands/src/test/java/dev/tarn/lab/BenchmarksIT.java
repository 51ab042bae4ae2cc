package dev.tarn.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tarn.bench.Tools;
import dev.tarn.bench.peers.Cores;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the benchmarks at a tiny size. A wrong answer fails one. Their figures aren't judged, since the machine is shared. */
@EnabledOnOs(OS.LINUX)
@Tag("long")
class BenchmarksIT {
    @TempDir
    Path dir;

    @Test
    void bothClientsReadFromStandIns() throws Exception {
        JsonNode report = bench("clients wide --servers 30 --seconds 1");

        assertThat(report.path("floor_us_per_key").asDouble()).isPositive();
        assertThat(report.path("us_per_key").isNumber()).isTrue();
        assertThat(report.path("stalled_p99_ms").asDouble()).isPositive();
        JsonNode calm = report.at("/sizes/0/calm");
        assertThat(calm.path("reads").asLong())
                .isGreaterThan(calm.path("failed").asLong());
        assertThat(calm.path("messages_per_read").asDouble())
                .as("one for each slice")
                .isGreaterThan(9);
    }

    @Test
    void aQuietReaderRunsBesideTheCrowdWithTls() throws Exception {
        JsonNode report =
                bench("clients overload --clients 2 --peak 5 --regions 1 --server-cores 1 --tls --value-bytes 15360");

        assertThat(report.path("quiet_p99_ms").asDouble()).isPositive();
        assertThat(report.path("quiet_failed").isNumber()).isTrue();
        assertThat(report.path("episodes")).hasSize(2).allSatisfy(episode -> {
            assertThat(episode.at("/crowd/count").asLong()).isPositive();
            assertThat(episode.at("/quiet/count").asLong())
                    .isGreaterThan(episode.at("/quiet/failed").asLong());
        });
    }

    @Test
    void bothStoresAnswerAcrossTheLink() throws Exception {
        assumeTrue(
                Cores.allowed().size() >= 3
                        && Tools.tryRun("unshare", "--net", "true").isPresent(),
                "It needs root");

        JsonNode report = bench("ladder --shape fan-out-1x15KB-mtu1500 --one-region --keys 100 100:1s valkey:100:1s");

        assertThat(report.path("trials")).hasSize(2);
        Matcher carried = Pattern.compile("The link carried ([\\d,]+) bytes").matcher(Files.readString(errors()));
        assertThat(carried.find()).isTrue();
        assertThat(Long.parseLong(carried.group(1).replace(",", ""))).isGreaterThan(500 * 15_360);
    }

    /** Its search needs rates that hold 5 ms, and so cores of its own. */
    @Test
    @EnabledIfSystemProperty(named = "tarn.heavy", matches = "true")
    void aRegionIsMeasuredWithADeadServer() throws Exception {
        JsonNode report = bench("clients lost-server --servers 2");

        assertThat(report.path("one_dead").asLong())
                .isPositive()
                .isLessThan(report.path("one_dead_failed").asLong());
        assertThat(report.path("well").asLong()).isPositive();
    }

    private JsonNode bench(String arguments) throws IOException, InterruptedException {
        ProcessBuilder command = CommandRunner.tarn(("bench " + arguments + " --json").split(" "));
        // A load generator would otherwise touch a tenth of the machine's memory.
        command.environment().put("TARN_JAVA_OPTS", "-Xms64m -Xmx1g");
        Process process = command.redirectError(errors().toFile()).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(Files.readString(errors())).isZero();
        return new ObjectMapper().readTree(output);
    }

    private Path errors() {
        return dir.resolve("stderr");
    }
}
