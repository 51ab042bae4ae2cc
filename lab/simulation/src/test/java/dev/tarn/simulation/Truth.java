package dev.tarn.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Keys;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What only a simulation knows: all that the log ever saved, and when, whether or not anyone was told. From that
 * follows exactly what a key reads as at each position.
 */
final class Truth {
    static final int NOWHERE = -1;
    private static final long NO_KEY = -1;

    private final Scheduler scheduler;
    private final Shape shape;
    private final History history;
    private final List<List<Saved>> streams = new ArrayList<>();
    private final List<Version> versions = new ArrayList<>();
    private final Set<ByteString> malformed = new HashSet<>();
    private final List<Consumer<ClusterState>> listeners = new ArrayList<>();
    private ClusterState state = ControlFold.EMPTY;
    /** The highest version that all regions serve. A canary is seen again when it becomes that. */
    private long lastServed = -1;

    private record Saved(long atMs, long appendTimeMs, long key, StreamRecord record) {
        /** The simulated log has one epoch, and its leaders require limits. */
        long expiresUntilMs() {
            return Math.min(appendTimeMs, record.getExpiry().getUntilMs());
        }
    }

    Truth(Scheduler scheduler, Shape shape, History history) {
        this.scheduler = scheduler;
        this.shape = shape;
        this.history = history;
        for (int partition = 0; partition < shape.partitions(); partition++) {
            streams.add(new ArrayList<>());
        }
    }

    ClusterState state() {
        return state;
    }

    Dataset dataset() {
        return States.requireDataset(state, Rows.DATASET, 0);
    }

    long version() {
        return versions.size() - 1L;
    }

    void expectSkipped(byte[] record) {
        malformed.add(ByteString.copyFrom(record));
    }

    void saved(Topic topic, int partition, byte[] value, long appendTimeMs) {
        try {
            switch (topic.kind()) {
                case CONTROL -> fold(ControlRecord.parseFrom(value));
                case STREAM -> addToStream(streams.get(partition), value, appendTimeMs);
                case BATCH, LEDGER -> {}
            }
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void addToStream(List<Saved> stream, byte[] value, long appendTimeMs)
            throws InvalidProtocolBufferException {
        StreamRecord record = malformed.contains(ByteString.copyFrom(value))
                ? StreamRecord.getDefaultInstance()
                : StreamRecord.parseFrom(value);
        long key = record.getKey().isEmpty()
                ? NO_KEY
                : Long.parseLong(record.getKey().toStringUtf8());
        if (key != NO_KEY) {
            scheduler.note(() -> "log: offset " + stream.size() + " of partition " + partition(key) + " is "
                    + record.getChangeCase() + " " + Rows.after(Answer.all(key, Answer.EMPTY), record));
        }
        stream.add(new Saved(scheduler.nowMs(), appendTimeMs, key, record));
    }

    void onChange(Consumer<ClusterState> listener) {
        listeners.add(listener);
    }

    private void fold(ControlRecord record) {
        ControlFold.Outcome outcome = ControlFold.apply(state, state.getNextOffset(), record);
        state = outcome.state();
        listeners.forEach(listener -> listener.accept(state));
        if (outcome.notable()) {

            scheduler.note(() -> "control: "
                    + Network.oneLine(record)
                    + (outcome.rejection() == null
                            ? ""
                            : "REJECTED " + outcome.rejection().getMessage()));
        }
        States.dataset(state, Rows.DATASET).stream()
                .flatMap(dataset -> States.readableVersions(dataset).stream())
                .filter(version -> version.getNumber() > lastServed)
                .toList()
                .forEach(this::activated);
    }

    /** A checkpoint must read just as the version that it was made of, so it is recorded as that one. */
    private void activated(Version activated) {
        boolean canary = !activated.getCanaryRegion().isEmpty();
        if (canary && activated.getNumber() < versions.size()) {
            return;
        }
        Version version = States.push(dataset(), activated.getPushId())
                .filter(Push::hasCheckpointOf)
                .map(checkpoint -> versions.get((int) checkpoint.getCheckpointOf()).toBuilder()
                        .setNumber(activated.getNumber())
                        .build())
                .orElse(activated);
        // One record may activate more versions than are kept. No server ever serves the first of those.
        while (version.getNumber() >= versions.size()) {
            versions.add(version);
        }
        lastServed = canary ? lastServed : version.getNumber();
        Event.VersionSeen served = new Event.VersionSeen(
                version.getNumber(), version.getPushId(), version.getCutList(), scheduler.nowMs());
        Event seen = canary ? new Event.CanarySeen(served) : served;
        scheduler.note(seen::toString);
        history.add(seen);
    }

    /** Whether the offset holds a write of the key that was saved no earlier than a time. */
    boolean savedSince(long key, long offset, long timeMs) {
        List<Saved> stream = streams.get(partition(key));
        return offset >= positionAt(key, timeMs)
                && offset < stream.size()
                && stream.get((int) offset).key() == key;
    }

    /** The position that holds all that the key's partition saved before a time. */
    int positionAt(long key, long timeMs) {
        List<Saved> stream = streams.get(partition(key));
        int position = stream.size();
        while (position > 0 && stream.get(position - 1).atMs() >= timeMs) {
            position--;
        }
        return position;
    }

    /**
     * The first position from {@code lowest} on at which a version gives the answer, or NOWHERE. It can't be below the
     * cut of an earlier version, whose base has shown those writes.
     */
    int firstPositionShowing(long number, Answer answer, int lowest) {
        long key = answer.key();
        Version version = versions.get((int) number);
        List<Saved> stream = streams.get(partition(key));
        Answer absent = Answer.all(key, Answer.EMPTY);
        Answer row = Keys.inBase(key, version.getPushId(), Rows.KEYS) ? Answer.all(key, -version.getPushId()) : absent;
        long first = lowest;
        for (Version earlier : versions.subList(0, (int) number)) {
            first = Math.max(first, earlier.getCut(partition(key)));
        }
        Answer afterExpiry = row;
        long expiresAtMs = Long.MAX_VALUE;
        for (int position = (int) version.getCut(partition(key)); ; position++) {
            if (position >= first && row.equals(answer)) {
                return position;
            }
            if (position == stream.size()) {
                return NOWHERE;
            }
            Saved next = stream.get(position);
            row = next.expiresUntilMs() >= expiresAtMs ? afterExpiry : row;
            if (next.key() == key) {
                expiresAtMs = shape.ttlMs() == 0 ? Long.MAX_VALUE : next.appendTimeMs() + shape.ttlMs();
                row = Rows.after(row, next.record());
                afterExpiry = next.record().hasSet() ? afterExpiry : absent;
            }
        }
    }

    int partition(long key) {
        return Keys.partition(key, shape.partitions());
    }
}
