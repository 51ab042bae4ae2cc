package dev.tarn.runner;

import java.nio.file.Path;
import java.util.List;

/**
 * One process of a test run.
 *
 * @param name also names its files
 * @param hasTests false for a linter, which reports by its exit code alone
 */
record Job(String name, Cost cost, Path workingDir, List<String> command, boolean hasTests) {}
