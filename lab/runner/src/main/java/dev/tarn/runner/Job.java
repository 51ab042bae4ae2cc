package dev.tarn.runner;

import java.nio.file.Path;
import java.util.List;

/**
 * One process of a test run.
 *
 * @param name also names its files
 * @param group the name that all parts of the job share, under which their costs are recorded
 * @param hasTests false for a linter, which reports by its exit code alone
 */
record Job(String name, String group, Cost cost, Path workingDir, List<String> command, boolean hasTests) {}
