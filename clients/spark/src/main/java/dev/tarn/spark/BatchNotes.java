package dev.tarn.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.tarn.proto.Feed;
import dev.tarn.proto.SavedWrites;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedRewind;
import dev.tarn.push.write.Restore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.jspecify.annotations.Nullable;

/**
 * What has become of a micro-batch, in the query's checkpoint. Each note is the name of an empty file, which any file
 * system makes in one step: BATCH-is-PLAN first, then BATCH-to-DATASET, BATCH-round-ROUND before its first write, and
 * BATCH-saved after the last. BATCH-by-TIME says by when all was saved, on the log's clock.
 *
 * <p>A batch's number alone names no rows, since a repair of the checkpoint gives it to others. Its plan does: a hash of
 * the query's id and of the offsets that Spark wrote down for it.
 *
 * <p>BATCH-rows-NAME says that the folder tarn-rows/BATCH-NAME has the whole {@link StoredBatch}. It comes before the
 * round. Releases before 0.4.0 had neither, and noted each attempt to write as BATCH-FROM-UNTIL.
 */
final class BatchNotes {
    private static final String FOLDER = "tarn-1";
    private static final String ROWS_FOLDER = "tarn-rows";
    private static final Pattern NOTE =
            Pattern.compile("([0-9]{1,18})-(?:saved|is-([0-9a-f]+)|([0-9]{1,18})-([0-9]{1,18})"
                    + "|to-(?<to>[0-9a-f]{16})|by-(?<by>[0-9]{1,18})|rows-(?<rows>[0-9a-f-]{36})"
                    + "|round-(?<round>[0-9]{1,18}(?:-[0-9]{1,18}){3}))");

    /** One batch's notes. */
    private static final class Noted {
        /** The plan's is last, or those that outlived it would seem to be of an earlier release. */
        final List<Path> paths = new ArrayList<>();

        /** When each ended, on the log's clock. */
        final List<Long> attempts = new ArrayList<>();

        @Nullable
        String plan;

        boolean saved;

        /** Empty if a release before 0.3.0 ran the batch. Two drivers can leave two. */
        final Set<Long> datasets = new HashSet<>();

        /** Two drivers can leave two. */
        final NavigableSet<String> rows = new TreeSet<>();

        /** The same. */
        final Set<Round> rounds = new HashSet<>();

        long savedByMs = Long.MAX_VALUE;

        boolean wrote() {
            return saved || !attempts.isEmpty() || !rounds.isEmpty();
        }

        boolean wentElsewhere(long datasetId) {
            return datasets.stream().anyMatch(other -> other != datasetId);
        }

        boolean mayBeOfAnother(Restore restore) {
            return datasets.isEmpty() && wrote() && restore.likely();
        }

        boolean isIn(Feed.Backup backup) {
            return rounds.stream().anyMatch(round -> round.epoch() == backup.getEpoch())
                    && isAmong(SavedWrites.newBuilder()
                            .setDatasetId(backup.getDataset())
                            .setBeforeMs(backup.getBeforeMs())
                            .build());
        }

        /** Whether the writes include this batch and all before it. */
        boolean isAmong(SavedWrites writes) {
            long lastAttemptMs =
                    attempts.stream().mapToLong(Long::longValue).max().orElse(Long.MAX_VALUE);
            return !wentElsewhere(writes.getDatasetId()) && Math.min(savedByMs, lastAttemptMs) < writes.getBeforeMs();
        }
    }

    private final FileSystem files;
    private final Path checkpoint;
    private final Path folder;
    private final String query;
    private final long batch;
    /** Whether the rows add or append, so that it does harm to write a batch again. */
    private boolean merges;

    private final Confirmed confirmed;
    /** Tells an incident of this batch from one of any other. */
    private final String currentPlan;

    private final Noted own;
    /** The batch was begun in another dataset, and the user has accepted that. */
    private boolean resumesElsewhere;

    BatchNotes(String checkpoint, Configuration hadoop, String query, long batch, boolean merges, Confirmed confirmed)
            throws IOException {
        this.checkpoint = new Path(checkpoint);
        this.query = query;
        this.batch = batch;
        this.merges = merges;
        this.confirmed = confirmed;
        folder = new Path(checkpoint, FOLDER);
        files = folder.getFileSystem(hadoop);
        files.mkdirs(folder);
        String plan = planOf(batch);
        if (plan == null) {
            throw replaced();
        }
        currentPlan = plan;
        own = keepOwn(list().tailMap(batch, true));
        if (own.paths.isEmpty()) {
            create("is-" + plan);
            own.plan = plan;
        }
    }

    boolean saved() {
        return own.saved;
    }

    /** Throws if a release without marks may have sent some of the batch's rows. */
    void requireNoOldAttempt() {
        if (!own.attempts.isEmpty()) {
            require(
                    Check.UNFINISHED_BATCH,
                    incident(own.attempts.size()),
                    "A release before 0.4.0 stopped within batch " + batch + " of " + checkpoint
                            + ", and any part of it may be saved. To write all of it again, though its additions and"
                            + " appends may count twice, add ");
        }
    }

    /** The folder of the batch's rows. Null until they are stored. */
    @Nullable
    Path storedRows() {
        if ((own.rows.size() > 1 || own.rounds.size() > own.rows.size()) && merges) {
            require(
                    Check.REPEATED_BATCH,
                    incident(own.rows),
                    "Two drivers have computed batch " + batch + " of " + checkpoint
                            + " at once, or its stored rows are gone. If the rows differ,"
                            + " additions and appends could count twice. To accept that, add ");
        }
        return own.rows.isEmpty() ? null : rowsFolder(own.rows.first());
    }

    /** The stored rows add or append, whatever the query does by now. */
    void noteMerges() {
        merges = true;
        var unused = storedRows();
    }

    /** For rows that release 0.6.0 stored, without their options. */
    void requireSameQuery() {
        require(
                Check.UNFINISHED_BATCH,
                incident(own.rows),
                "An earlier release stopped within batch " + batch + " of " + checkpoint
                        + ", and the query's columns have"
                        + " changed since. Nothing more was sent. Run the query as it was until that batch is saved. If its"
                        + " options are still right for the old columns, add ");
    }

    /** The stored rows are not whole or can't be sent, and must be computed anew. */
    void discardRows() throws IOException {
        if (hasRound() && merges) {
            require(
                    Check.REPEATED_BATCH,
                    incident(own.rows),
                    "Some of the stored rows of batch " + batch + " in " + new Path(checkpoint, ROWS_FOLDER)
                            + " are gone, and a part of the batch may be saved."
                            + " Put the files back. Or accept that its additions and appends count twice, and add ");
        }
        deleteRows();
        own.rows.clear();
    }

    /** Whether some of the batch may have been sent with marks. */
    boolean hasRound() {
        return !own.rounds.isEmpty();
    }

    /** Has the rows written to a new folder, and makes them the batch's. It looks after it has noted them, as {@link #round} does. */
    Path storeRows(RowWriter writer) throws IOException {
        // Other rows must not take the marks of those that are gone.
        forget("round-.*");
        own.rounds.clear();
        String name = UUID.randomUUID().toString();
        writer.write(rowsFolder(name));
        create("rows-" + name);
        Noted now = list().get(batch);
        if (now == null || !now.rows.equals(Set.of(name))) {
            files.delete(new Path(folder, batch + "-rows-" + name), false);
            throw replaced();
        }
        own.rows.add(name);
        return rowsFolder(name);
    }

    interface RowWriter {
        void write(Path folder) throws IOException;
    }

    private Path rowsFolder(String name) {
        return new Path(checkpoint, ROWS_FOLDER + "/" + batch + "-" + name);
    }

    /** Also those that a driver left unfinished. */
    private void deleteRows() throws IOException {
        for (String name : own.rows) {
            files.delete(new Path(folder, batch + "-rows-" + name), false);
        }
        Path all = new Path(checkpoint, ROWS_FOLDER);
        files.mkdirs(all);
        for (FileStatus rows : files.listStatus(all)) {
            String name = rows.getPath().getName();
            if (name.matches("[0-9]{1,18}-.*") && Long.parseLong(name.substring(0, name.indexOf('-'))) <= batch) {
                files.delete(rows.getPath(), true);
            }
        }
    }

    /**
     * Notes which dataset the batch goes to. Throws if the query has fed another, as before a restore, and rows could
     * be missing or count twice.
     */
    void feed(long datasetId, Restore restore) throws IOException {
        if (own.datasets.equals(Set.of(datasetId))) {
            return;
        }
        var previous = list().lowerEntry(batch);
        boolean moved = own.wentElsewhere(datasetId) || own.mayBeOfAnother(restore);
        List<String> doubts = new ArrayList<>();
        if (previous != null
                && (previous.getValue().mayBeOfAnother(restore)
                        || (previous.getValue().wentElsewhere(datasetId)
                                && !previous.getValue().isAmong(restore.writes())))) {
            doubts.add("Nothing shows that this one has the batches before " + batch + ". Only a .backup or an Avro"
                    + " export from after them can, if it is pushed without --as-of.");
        }
        if (moved && own.wrote() && merges) {
            doubts.add("It stopped within batch " + batch + ". This one may have any part of that, whose additions and"
                    + " appends would count twice.");
        }
        if (!doubts.isEmpty()) {
            require(
                    Check.EARLIER_DATASET,
                    Check.tag(datasetId),
                    "The query of " + checkpoint + " has fed another dataset, as before a restore. "
                            + String.join(" ", doubts) + " Start a new checkpoint at the first rows that the dataset"
                            + " lacks. Or accept that, and add ");
        }
        if (moved) {
            resumesElsewhere = own.wrote();
            // This dataset's log knows nothing of those attempts.
            forget("(?!is-|rows-).*");
            own.attempts.clear();
            own.rounds.clear();
        }
        create("to-" + HexFormat.of().toHexDigits(datasetId));
        own.datasets.clear();
        own.datasets.add(datasetId);
    }

    /** Throws if a restore has taken the dataset back to a backup that may lack the batches before this one. */
    void requireInBackup(long datasetId, FeedEpoch epoch) throws IOException {
        Feed feed = epoch.feed();
        var entry = feed.getRestored() ? list().lowerEntry(batch) : null;
        if (entry == null || !entry.getValue().datasets.equals(own.datasets)) {
            return;
        }
        Noted previous = entry.getValue();
        boolean hasGoneOn =
                Stream.concat(previous.rounds.stream(), own.rounds.stream()).anyMatch(round -> round.leadsTo(epoch));
        boolean isInBackup = FeedRewind.backupsOf(feed).stream().anyMatch(previous::isIn);
        if (!hasGoneOn && !isInBackup) {
            require(
                    Check.EARLIER_DATASET,
                    Check.tag(datasetId, epoch.epoch()),
                    "The dataset was restored from a backup that may lack batches before " + batch + " of " + checkpoint
                            + ", and Spark can't read those again."
                            + " Start a new checkpoint at the first rows that the dataset lacks. Or push rows that have those batches, and add ");
        }
    }

    /** Throws if the dataset has lost writes since the batch before this one, unless a restore has followed. */
    void requireNoLoss(long datasetId, FeedEpoch epoch) throws IOException {
        Path passed = new Path(folder, "loss-" + HexFormat.of().toHexDigits(datasetId) + "-" + epoch.generation());
        if (epoch.generation() == 0 || files.exists(passed)) {
            return;
        }
        var previous = list().lowerEntry(batch);
        if (previous != null
                && previous.getValue().datasets.contains(datasetId)
                && previous.getValue().rounds.stream().anyMatch(round -> round.leadsTo(epoch))) {
            require(
                    Check.LOST_BATCHES,
                    Check.tag(datasetId, epoch.generation()),
                    "The dataset has lost writes, perhaps of the batches before " + batch + " of " + checkpoint
                            + ", and Spark can't read those again. `tarn restore` brings them back, from the backup of the halted replicas. If the rows have those batches, add ");
        }
        files.create(passed).close();
    }

    /**
     * Throws if the dataset has a batch that the checkpoint doesn't know of, as when that was put back from a copy.
     *
     * @param mark the feed's highest, which begins with a round and a batch
     */
    void requirePast(List<Long> mark) throws IOException {
        if (!merges || mark.isEmpty() || mark.get(1) < batch) {
            return;
        }
        NavigableMap<Long, Noted> all = list();
        if (all.higherKey(batch) != null) {
            throw replaced();
        }
        Noted now = all.getOrDefault(batch, own);
        boolean isUnknown = mark.get(1) > batch
                || (now.attempts.isEmpty() && now.rounds.stream().noneMatch(round -> round.number() == mark.get(0)));
        if (isUnknown) {
            require(
                    Check.REPEATED_BATCH,
                    incident(mark),
                    "The dataset has batch " + mark.get(1) + " of this query, which " + checkpoint
                            + " doesn't know to be written, as if it had been put back from a copy."
                            + " Additions and appends that Spark reads again would count twice. Use the latest checkpoint, or start a new one at the first rows that the"
                            + " dataset lacks. Or accept that, and add ");
        }
    }

    /** The same for the highest mark of a backup that was pushed. A batch that has begun has passed this before. */
    void requirePastPush(List<Long> mark) throws IOException {
        if (!mark.isEmpty() && !hasRound() && !(resumesElsewhere && mark.get(1) == batch)) {
            requirePast(mark);
        }
    }

    /**
     * The round in which the batch's writes are marked, by any driver. It looks after it has noted one, so of two drivers one
     * sees the other.
     *
     * @param fresh this driver's, for a batch that has none
     */
    Round round(FeedEpoch feed, Supplier<Round> fresh) throws IOException {
        Optional<Round> noted = highest(own.rounds.stream(), feed);
        if (noted.isPresent()) {
            return noted.get();
        }
        // The backup's marks keep out the part of the batch that it has, but only in the round that made them.
        Optional<Round> restored = own.rounds.stream()
                .filter(round -> feed.feed().getRestored() || round.leadsTo(feed))
                .max(Comparator.comparingLong(Round::epoch))
                .map(round -> new Round(feed.index(), feed.epoch(), round.source(), round.number()));
        Round mine = restored.orElseGet(fresh);
        // Another driver may have saved the batch before in a higher one.
        long number = highest(
                        list().headMap(batch).values().stream()
                                .filter(earlier -> earlier.datasets.equals(own.datasets))
                                .flatMap(earlier -> earlier.rounds.stream()),
                        feed)
                .orElse(mine)
                .number();
        Round round = new Round(mine.feed(), mine.epoch(), mine.source(), Math.max(number, mine.number()));
        create("round-" + round.text());
        NavigableMap<Long, Noted> all = list();
        Noted now = all.get(batch);
        if (now == null
                || now.saved
                || all.higherKey(batch) != null
                || now.rounds.stream().anyMatch(other -> other.isOf(feed) && !other.equals(round))) {
            files.delete(new Path(folder, batch + "-round-" + round.text()), false);
            throw replaced();
        }
        own.rounds.add(round);
        return round;
    }

    /** The state of an incident that these facts tell from this batch's others. */
    String incident(Object facts) {
        return Check.tag(currentPlan, facts);
    }

    /** Throws unless the incident is confirmed. The advice leads up to the option. */
    private void require(Check check, String state, String advice) {
        if (!confirmed.has(check, state)) {
            throw new TarnException(ErrorCode.CONFLICT, advice + check.sparkOption(state));
        }
    }

    private static Optional<Round> highest(Stream<Round> rounds, FeedEpoch feed) {
        return rounds.filter(round -> round.isOf(feed)).max(Comparator.comparingLong(Round::number));
    }

    private void forget(String pattern) throws IOException {
        for (Path note : own.paths) {
            if (note.getName().matches(batch + "-" + pattern)) {
                files.delete(note, false);
            }
        }
    }

    /** Spark begins a batch only after it has committed the one before, so that one's notes can go. */
    void markSaved() throws IOException {
        create("saved");
        deleteRows();
        for (Noted earlier : list().headMap(batch).values()) {
            delete(earlier);
        }
    }

    /** An export from after that time is known to have the batch. */
    void savedBy(long timeMs) throws IOException {
        create("by-" + timeMs);
    }

    /** Of the notes from this batch on, deletes those of batches that a repair has taken from Spark. */
    private Noted keepOwn(NavigableMap<Long, Noted> notes) throws IOException {
        Noted kept = new Noted();
        List<Noted> dropped = new ArrayList<>();
        for (var entry : notes.entrySet()) {
            Noted noted = entry.getValue();
            String plan = planOf(entry.getKey());
            if (plan == null || (noted.plan != null && !noted.plan.equals(plan))) {
                dropped.add(noted);
            } else if (entry.getKey() > batch) {
                throw replaced();
            } else {
                kept = noted;
            }
        }
        if (dropped.stream().anyMatch(Noted::wrote) && merges) {
            require(
                    Check.REPEATED_BATCH,
                    incident(dropped.stream()
                            .flatMap(noted -> noted.paths.stream())
                            .map(Path::getName)
                            .sorted()
                            .toList()),
                    "Spark's files in " + checkpoint + " were changed, and it has forgotten a batch that was written."
                            + " Additions and appends that it reads again would count twice. Put the files back, or"
                            + " add ");
        }
        for (Noted noted : dropped) {
            delete(noted);
        }
        return kept;
    }

    private @Nullable String planOf(long number) throws IOException {
        try (InputStream offsets = files.open(new Path(checkpoint, "offsets/" + number))) {
            return Hashing.murmur3_128()
                    .newHasher()
                    .putString(query + "/" + number + "/", UTF_8)
                    .putBytes(offsets.readAllBytes())
                    .hash()
                    .toString();
        } catch (FileNotFoundException e) {
            return null;
        }
    }

    private NavigableMap<Long, Noted> list() throws IOException {
        NavigableMap<Long, Noted> all = new TreeMap<>();
        for (FileStatus file : files.listStatus(folder)) {
            Matcher note = NOTE.matcher(file.getPath().getName());
            if (!note.matches()) {
                continue;
            }
            Noted noted = all.computeIfAbsent(Long.parseLong(note.group(1)), number -> new Noted());
            noted.paths.add(note.group(2) != null ? noted.paths.size() : 0, file.getPath());
            if (note.group(2) != null) {
                noted.plan = note.group(2);
            } else if (note.group(3) != null) {
                noted.attempts.add(Long.parseLong(note.group(4)));
            } else if (note.group("to") != null) {
                noted.datasets.add(HexFormat.fromHexDigitsToLong(note.group("to")));
            } else if (note.group("rows") != null) {
                noted.rows.add(note.group("rows"));
            } else if (note.group("round") != null) {
                noted.rounds.add(Round.parse(note.group("round")));
            } else if (note.group("by") != null) {
                noted.savedByMs = Math.min(noted.savedByMs, Long.parseLong(note.group("by")));
            } else {
                noted.saved = true;
            }
        }
        return all;
    }

    private void create(String note) throws IOException {
        files.create(new Path(folder, batch + "-" + note)).close();
    }

    private void delete(Noted noted) throws IOException {
        for (Path note : noted.paths) {
            files.delete(note, false);
        }
    }

    private TarnException replaced() {
        return new TarnException(
                ErrorCode.CONFLICT,
                "Another driver has taken over the checkpoint " + checkpoint + ", and is past batch " + batch);
    }
}
