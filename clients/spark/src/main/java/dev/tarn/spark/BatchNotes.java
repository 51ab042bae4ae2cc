package dev.tarn.spark;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * What has become of a micro-batch, in the query's checkpoint. Each note is the name of an empty file, which any file
 * system makes in one step: BATCH-FROM-UNTIL before an attempt, and BATCH-saved after the last.
 */
final class BatchNotes {
    private static final String FOLDER = "tarn-1";
    private static final Pattern NOTE = Pattern.compile("([0-9]{1,18})-(?:saved|([0-9]{1,18})-([0-9]{1,18}))");

    private final FileSystem files;
    private final Path folder;
    private final long batch;
    private final List<Attempt> attempts = new ArrayList<>();
    private final List<Path> outdated = new ArrayList<>();
    private boolean saved;

    BatchNotes(String checkpoint, Configuration hadoop, long batch) throws IOException {
        this.batch = batch;
        folder = new Path(checkpoint, FOLDER);
        files = folder.getFileSystem(hadoop);
        files.mkdirs(folder);
        for (FileStatus file : files.listStatus(folder)) {
            Matcher note = NOTE.matcher(file.getPath().getName());
            if (!note.matches()) {
                continue;
            }
            if (Long.parseLong(note.group(1)) != batch) {
                outdated.add(file.getPath());
            } else if (note.group(2) == null) {
                saved = true;
            } else {
                attempts.add(new Attempt(Long.parseLong(note.group(2)), Long.parseLong(note.group(3))));
            }
        }
    }

    boolean saved() {
        return saved;
    }

    List<Attempt> attempts() {
        return List.copyOf(attempts);
    }

    void add(Attempt attempt) throws IOException {
        create(attempt.fromMs() + "-" + attempt.untilMs());
        attempts.add(attempt);
    }

    /** Spark begins a batch only after it has committed the one before, so that one's notes can go. */
    void markSaved() throws IOException {
        create("saved");
        for (Path note : outdated) {
            files.delete(note, false);
        }
    }

    private void create(String note) throws IOException {
        files.create(new Path(folder, batch + "-" + note)).close();
    }
}
