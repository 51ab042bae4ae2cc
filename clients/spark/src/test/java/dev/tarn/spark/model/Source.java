package dev.tarn.spark.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.testing.CommandResult;

/** Events, the feed that reads them, and an operator who does just what the manual and the feed's errors say. */
interface Source {
    /** Has more events, and kills the feed as it sends them. */
    void crash() throws Exception;

    /** Has more events, and sends all that the dataset lacks. False if the feed asks for a restore. */
    boolean catchUp() throws Exception;

    /** Called as a backup is made. Returns what the operator does once that is restored. */
    Runnable noteBackup();

    static boolean succeeded(CommandResult result) {
        if (result.stderr().contains("`tarn restore` brings the record back")) {
            return false;
        }
        assertThat(result.exitCode()).as(result.stderr()).isZero();
        return true;
    }
}
