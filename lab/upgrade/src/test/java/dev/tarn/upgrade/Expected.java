package dev.tarn.upgrade;

import java.util.ArrayList;
import java.util.List;

/** What a fixture's datasets read as. A test changes the fields as it writes. */
final class Expected {
    final int format;
    String night = "second";
    int visits = 116;
    long ingested = 2;
    long sparked = 2 * SparkJob.ROWS_PER_BATCH;

    private Expected(int format) {
        this.format = format;
    }

    static Expected of(int format) {
        return new Expected(format);
    }

    /** Returns the datasets' names. */
    List<String> assertAll(Datasets datasets) {
        List<String> names = new ArrayList<>(List.of("rows", "folded", "expiring"));
        datasets.assertNight("rows", night);
        datasets.assertNight("folded", "first");
        // What was streamed has expired, which leaves the pushed rows.
        datasets.assertRows("expiring", "null", "{'views':1,'recent':[1]}", "{'views':2,'recent':[]}", "null");
        if (format >= 2) {
            names.addAll(List.of("merged", "ordered"));
            datasets.assertMerged("merged", visits);
            datasets.assertRows("ordered", "{'at':10}", "null", "null", "null");
        }
        if (format >= 3) {
            names.addAll(List.of("restored", "ingested", "sparked"));
            datasets.assertMerged("restored", 116);
            datasets.assertCounted("ingested", ingested);
            datasets.assertCounted("sparked", sparked);
        }
        return names;
    }
}
