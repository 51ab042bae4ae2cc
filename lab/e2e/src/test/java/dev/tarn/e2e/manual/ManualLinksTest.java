package dev.tarn.e2e.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManualLinksTest {
    private static final Path ROOT = Path.of("../..");
    private static final Pattern LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]*)#?([^)\\s]*)\\)");
    private static final Pattern RUNBOOK = Pattern.compile("runbook: ([^#\\s]+)#?(\\S*)");

    @Test
    void everyLinkLeadsToAFileAndAHeading() throws IOException {
        List<Path> pages = new ArrayList<>(Stream.of(
                        "README.md",
                        "CHANGELOG.md",
                        "examples/README.md",
                        "lab/README.md",
                        "lab/old-formats.md",
                        "lab/testing.md",
                        "lab/fault-tests.md",
                        "lab/benchmarks.md")
                .map(ROOT::resolve)
                .toList());
        try (Stream<Path> files = Files.walk(ROOT.resolve("docs"))) {
            files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
        }
        List<String> broken = new ArrayList<>();
        for (Path page : pages) {
            broken.addAll(brokenLinks(page, LINK, page.getParent()));
        }
        assertThat(broken).isEmpty();
    }

    @Test
    void everyAlertLeadsToTheRunbook() throws IOException {
        Path alerts = ROOT.resolve("deploy/prometheus/alerts.yml");
        assertThat(Files.readString(alerts)).containsPattern(RUNBOOK);
        assertThat(brokenLinks(alerts, RUNBOOK, ROOT)).isEmpty();
    }

    private static List<String> brokenLinks(Path page, Pattern links, Path base) throws IOException {
        List<String> broken = new ArrayList<>();
        for (MatchResult link : links.matcher(Files.readString(page)).results().toList()) {
            Path target = link.group(1).isEmpty() ? page : base.resolve(link.group(1));
            String anchor = link.group(2);
            if (!Files.exists(target) || (!anchor.isEmpty() && !anchors(target).contains(anchor))) {
                broken.add(ROOT.relativize(page) + ": " + link.group());
            }
        }
        return broken;
    }

    private static List<String> anchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.startsWith("#"))
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .strip()
                        .replace(' ', '-'))
                .toList();
    }
}
