package dev.tarn.cli.read;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.tarn.client.TarnClient;
import dev.tarn.log.MarkRecords;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeyOrigin;
import dev.tarn.proto.Marks;
import dev.tarn.proto.Push;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.control.Discards;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.Origins;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.push.write.StreamScan;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.delta.Effect;
import dev.tarn.server.replication.ScratchReplica;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.status.DatasetRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where a key's value came from: a replica gives the value and the pushed row, and a {@link ScratchReplica} judges the log's writes. */
public final class Explanation {
    private static final long MANY_RECORDS = 1_000_000;

    private final Dataset dataset;
    private final DatasetCodec codec;
    private final Version version;
    /** The push from whose cut on the key reads the stream. It is the owner, or a checkpoint over that. */
    private final Push base;

    /** The full push or the patch that has the key's row. */
    private final Push owner;

    private Explanation(Dataset dataset, DatasetCodec codec, long patchId) {
        this.dataset = dataset;
        this.codec = codec;
        version = States.currentVersion(dataset);
        owner = patchId != 0
                ? push(patchId)
                : States.pushBeneath(dataset, version.getPushId()).orElse(Push.getDefaultInstance());
        base = patchId != 0 ? Patches.streamStart(dataset, version, owner) : push(version.getPushId());
    }

    /** Of the version that the client's region serves, with the key's last so many writes. */
    public static ObjectNode of(TarnClient client, String name, String keyText, int listed, Consumer<String> progress) {
        Dataset dataset = States.asServedIn(await(client.admin().describe(name)), client.region());
        byte[] key = DatasetCodec.of(dataset).keys().fromText(keyText);
        int partition = KeyPlacement.of(dataset.getSpec(), dataset.getSpec().getDoublings())
                .partition(key);
        RowPage page = client.admin().scan(dataset, partition).origin(client.region(), key);
        if (page.getOrigin().getErased()) {
            return JsonNodeFactory.instance
                    .objectNode()
                    .put("erased", true)
                    .putNull("value")
                    .set("key", DatasetCodec.of(dataset).keys().toJson(key));
        }
        // The replica may have applied a write under a schema that was added meanwhile.
        Dataset latest = await(client.admin().describe(name));
        Explanation explanation = new Explanation(
                dataset, DatasetCodec.of(latest), page.getOrigin().getPatchId());
        int inStream = Partitions.inStream(dataset, partition);
        long from = explanation.neededFrom(inStream);
        noteOfLongRead(dataset, inStream, from, page.getPosition()).ifPresent(progress);
        Marks note = await(MarkRecords.readNote(client.log(), dataset, inStream).orTimeout(1, TimeUnit.MINUTES));
        Dataset asRead = latest.toBuilder()
                .setTrim(inStream, from)
                .clearMarkNotes()
                .addAllMarkNotes(dataset.getMarkNotesList())
                .build();
        KeyHistory history = new KeyHistory(listed);
        try (ScratchReplica replica = new ScratchReplica(
                Files.createTempDirectory("tarn-explain"),
                asRead,
                inStream,
                note,
                ByteString.copyFrom(key),
                explanation.layer(partition, page.getOrigin()),
                page.getOrigin())) {
            StreamScan.read(client, dataset, inStream, from, page.getPosition(), (write, logged) -> {
                replica.add(write, logged).ifPresent(history::add);
                return true;
            });
            if (replica.hasExpired()) {
                history.endApplied(Effect.EXPIRED);
            }
            return explanation.describe(key, partition, page, history, replica.hidesPush());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Earlier records tell which writes are repeats: by their ids for a while, and by their feeds' marks for good. */
    private long neededFrom(int partition) {
        long trim = dataset.getTrim(partition);
        boolean hasMarks = dataset.getFeedsCount() > 0 || FeedRules.noteOffset(dataset, partition) != 0;
        return hasMarks ? trim : base.getKeepFromCount() > 0 ? base.getKeepFrom(partition) : cut(partition);
    }

    private long cut(int partition) {
        return Partitions.at(base.getRowCutsCount() > 0 ? base.getRowCutsList() : version.getCutList(), partition);
    }

    /** The layer that owns the key, without its files. */
    private Beneath layer(int partition, KeyOrigin origin) {
        return new Beneath(
                null,
                null,
                cut(partition),
                origin.getEventsFromMs(),
                0,
                owner.getId(),
                -1,
                owner.getPatch(),
                version.getLabel(),
                Discards.forgotten(owner, partition),
                Long.MIN_VALUE,
                owner.getPatch() ? Origins.of(dataset, version, owner, partition) : Origins.of(base, partition));
    }

    static Optional<String> noteOfLongRead(Dataset dataset, int partition, long from, long to) {
        long records = Generations.offset(dataset, partition, to) - Generations.offset(dataset, partition, from);
        return records < MANY_RECORDS
                ? Optional.empty()
                : Optional.of("Reading %,d records of partition %d from the log".formatted(records, partition));
    }

    private ObjectNode describe(byte[] key, int partition, RowPage page, KeyHistory history, boolean hidesPush) {
        KeyOrigin origin = page.getOrigin();
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.set("key", codec.keys().toJson(key));
        json.put("partition", partition)
                .put("version", version.getNumber())
                .put("rollback", version.getRollback())
                .put("lag_ms", page.getLagMs())
                .put("too_large", origin.getOversized())
                .set("value", origin.hasValue() ? row(origin.getValue()) : null);
        Push push = owner;
        if (push.getId() == 0) {
            json.putNull("push");
        } else {
            json.putObject("push")
                    .put("id", DatasetRows.pushId(push.getId()))
                    .put("version", push.getVersion())
                    .put("patch", push.getPatch())
                    .put("as_of", time(push.getAsOfMs()))
                    .put("replaced", origin.hasPushedRow() && hidesPush)
                    .set("row", origin.hasPushedRow() ? row(origin.getPushedRow()) : null);
        }
        if (base.hasOver() || base.getRestoredDeltas() != 0) {
            json.putObject("checkpoint")
                    .put("as_of", time(base.getAsOfMs()))
                    .put("has_writes", origin.hasCheckpointed());
        }
        ObjectNode counts = json.putObject("counts");
        history.counts().forEach((effect, count) -> counts.put(word(effect), count));
        ArrayNode writes = json.putArray("writes");
        history.entries().forEach(entry -> describe(entry, writes.addObject()));
        return json;
    }

    private void describe(KeyHistory.Entry entry, ObjectNode json) {
        StreamRecord write = entry.judged.write();
        json.put("saved", time(entry.judged.savedMs()))
                .put("offset", entry.judged.offset())
                .put("kind", word(write.getChangeCase()))
                .put("effect", word(entry.effect))
                .put("id", write.getId().isEmpty() ? null : write.getId())
                .put(
                        "at",
                        write.hasEventMs()
                                ? Instant.ofEpochMilli(write.getEventMs()).toString()
                                : null);
        if (write.hasPut()) {
            json.set("fields", row(ByteString.copyFrom(StreamRecords.row(write))));
        } else if (!write.hasDelete() && !write.hasRestored()) {
            json.set(
                    "fields",
                    Json.parse(Json.write(
                            out -> codec.updates().writeJson(StreamRecords.fields(write), write.hasAdd(), out))));
        }
    }

    private JsonNode row(ByteString value) {
        return Json.parse(codec.values().reader().toJson(value.toByteArray()));
    }

    private Push push(long id) {
        return States.push(dataset, id).orElse(Push.getDefaultInstance());
    }

    private static @Nullable String time(long epochMs) {
        return epochMs == 0 ? null : Instant.ofEpochMilli(epochMs).toString();
    }

    private static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
