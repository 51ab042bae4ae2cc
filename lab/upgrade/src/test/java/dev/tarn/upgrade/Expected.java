package dev.tarn.upgrade;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** What a fixture's datasets read as. A test changes the fields as it writes. */
final class Expected {
    final int format;
    String night = "second";
    int visits = 116;
    int model = 2;
    int timed = 11;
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
        if (format >= 4) {
            names.addAll(List.of("left", "right", "grown"));
            assertGroup(datasets);
            datasets.assertRows("grown", "{'n':111}", "{'n':111}", "{'n':111}", "null");
        }
        if (format == 5) {
            names.add("rewound");
            datasets.assertRows("rewound", "{'n':10}", "{'n':3}", "{'n':2}", "{'n':2}");
        }
        if (format >= 5) {
            names.addAll(List.of("counted", "timed", "rewritten", "heir"));
            datasets.assertRows("counted", "{'n':1111}", "{'n':111}", "{'n':111}", "{'n':111}");
            datasets.assertRows("timed", "{'n':" + timed + "}", "{'n':3}", "{'n':1}", "{'n':1}");
            datasets.assertRows("rewritten", Collections.nCopies(Datasets.LONG_ROWS, Datasets.longRow("")));
            datasets.assertRows("heir", "{'n':1}", "{'n':1}", "null", "null");
        }
        return names;
    }

    private void assertGroup(Datasets datasets) {
        if (model == 2) {
            datasets.assertRows("left", "{'n':3}", "null", "{'n':2}", "{'n':2}");
            datasets.assertRows("right", "{'n':2}", "{'n':20}", "null", "{'n':2}");
        } else {
            datasets.assertRows("left", "{'n':1}", "{'n':1}", "{'n':1}", "{'n':1}");
            datasets.assertRows("right", "{'n':10}", "{'n':1}", "null", "{'n':1}");
        }
    }
}
