package dev.tarn.client.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.ChangeOptions;
import dev.tarn.proto.ChangeCursor;
import dev.tarn.proto.ChangeToken;
import dev.tarn.proto.ChangeTokenOrBuilder;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.HeldRows;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.RowChanges;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Makes, moves and spells a consumer's token. As text it is base64url of the message and its CRC32C. */
final class ChangeTokens {
    private ChangeTokens() {}

    /** Without a token to go on from, the result names only the part. Throws INVALID unless the token fits the call. */
    static ChangeToken given(String dataset, ChangeOptions options) {
        long nameHash = KeyHash.of(dataset.getBytes(UTF_8));
        String text = options.from();
        if (text == null) {
            return ChangeToken.newBuilder()
                    .setNameHash(nameHash)
                    .setPart(options.part())
                    .setParts(Math.max(1, options.parts()))
                    .build();
        }
        ChangeToken token = parse(text);
        if (token.getNameHash() != nameHash) {
            throw new TarnException(ErrorCode.INVALID, "The token is from another dataset than " + dataset);
        }
        if (options.parts() > 0 && (options.part() != token.getPart() || options.parts() != token.getParts())) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "The token is for part " + token.getPart() + " of " + token.getParts()
                            + ". To follow another, start without a token");
        }
        return token;
    }

    private static ChangeToken parse(String text) {
        Limits.check("A token's length", text.length(), Limits.TOKEN_CHARS);
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            byte[] message = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
            ChangeToken token = ChangeToken.parseFrom(message);
            if (Arrays.equals(bytes, checksummed(message))
                    && token.getPart() >= 0
                    && token.getPart() < token.getParts()
                    && token.getDoublings() >= 0) {
                return token;
            }
            throw malformed();
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            throw malformed();
        }
    }

    private static TarnException malformed() {
        return new TarnException(ErrorCode.INVALID, "The token is malformed. Pass it on exactly as it came");
    }

    private static byte[] checksummed(byte[] message) {
        return Bytes.concat(message, Hashing.crc32c().hashBytes(message).asBytes());
    }

    /** It leaves out the layers that all partitions have been through. */
    static String text(ChangeToken.Builder token) {
        int done = token.getCursorsList().stream()
                .mapToInt(ChangeCursor::getLayersDone)
                .min()
                .orElseThrow();
        ChangeToken.Builder shortened =
                token.clone().clearLayers().addAllLayers(token.getLayersList().subList(done, token.getLayersCount()));
        shortened.setSnapshotLayers(Math.max(0, token.getSnapshotLayers() - done));
        shortened.getCursorsBuilderList().forEach(cursor -> cursor.setLayersDone(cursor.getLayersDone() - done));
        return spell(shortened.build());
    }

    static String spell(ChangeToken token) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(checksummed(token.toByteArray()));
    }

    /** Whether this state of the dataset has all that the token was made from. */
    static boolean isCoveredBy(ChangeToken token, Dataset dataset) {
        return token.getDatasetId() == 0
                || (token.getDatasetId() == dataset.getId()
                        && token.getVersion() <= States.currentVersion(dataset).getNumber()
                        && token.getSchemas() <= dataset.getSchemasCount()
                        && token.getDoublings() <= dataset.getSpec().getDoublings());
    }

    /** At the start of a snapshot of the same part. */
    static ChangeToken.Builder afresh(ChangeToken before, Dataset dataset) {
        ChangeToken.Builder token = at(before, dataset).clearLayers().clearCursors();
        token.addAllLayers(RowChanges.allLayers(token.getRows())).setSnapshotLayers(token.getLayersCount());
        if (before.getDatasetId() == 0
                || !isCoveredBy(before, dataset)
                || before.getLossesAccepted() != dataset.getLossesAccepted()) {
            int count = ranges(before, dataset, token.getDoublings()).length;
            return token.addAllCursors(Collections.nCopies(count, ChangeCursor.getDefaultInstance()));
        }
        // No row goes back, as in a session.
        inherited(before, dataset)
                .forEach(cursor ->
                        token.addCursorsBuilder().setFloor(Math.max(cursor.getFloor(), cursor.getPosition())));
        return token;
    }

    /** The token for the dataset's current version and partitions. Empty if the consumer must start over. */
    static Optional<ChangeToken.Builder> moved(ChangeToken before, ClusterState state, Dataset dataset) {
        if (before.getDatasetId() == 0 || !isCoveredBy(before, dataset)) {
            return Optional.empty();
        }
        ChangeToken.Builder token = at(before, dataset).clearLayers().clearCursors();
        Optional<List<Long>> changed = RowChanges.since(
                state,
                dataset,
                before.getVersion(),
                before.getRows(),
                token.getVersion(),
                DatasetCodec.of(dataset).schemas().currentId());
        if (changed.isEmpty()) {
            return Optional.empty();
        }
        List<Long> layers = new ArrayList<>(before.getLayersList());
        layers.addAll(changed.get());
        for (long layer : layers) {
            RowChanges.holder(dataset, States.currentVersion(dataset), layer).ifPresent(token::addLayers);
        }
        for (ChangeCursor.Builder cursor : inherited(before, dataset)) {
            token.addCursors(
                    cursor.setCaughtUp(cursor.getCaughtUp() && changed.get().isEmpty()));
        }
        return Optional.of(token)
                .filter(whole -> whole.getLayersCount() == layers.size() && layers.size() <= 2 * Limits.PATCHES);
    }

    /** The token's cursors for the partitions that the dataset has now. */
    private static List<ChangeCursor.Builder> inherited(ChangeToken before, Dataset dataset) {
        int[] ranges = ranges(before, dataset, before.getDoublings());
        if (ranges.length != before.getCursorsCount()
                || before.getCursorsList().stream()
                        .anyMatch(cursor ->
                                cursor.getLayersDone() < 0 || cursor.getLayersDone() > before.getLayersCount())) {
            throw malformed();
        }
        int doubled = dataset.getSpec().getDoublings() - before.getDoublings();
        List<ChangeCursor.Builder> cursors = Arrays.stream(
                        ranges(before, dataset, dataset.getSpec().getDoublings()))
                .mapToObj(range -> before.getCursors((range >> doubled) - ranges[0]).toBuilder())
                .toList();
        if (doubled > 0) {
            cursors.forEach(ChangeTokens::restartBases);
        }
        return cursors;
    }

    /** A new partition has its parent's stream, but may have bases of its own under the same names. */
    private static void restartBases(ChangeCursor.Builder cursor) {
        if (cursor.hasLayer()) {
            cursor.getLayerBuilder().clearOffset().clearKeys();
        }
        if (cursor.getExpiry().hasCheckpoint()) {
            cursor.getExpiryBuilder().getCheckpointBuilder().clearOffset().clearKeys();
        }
    }

    private static ChangeToken.Builder at(ChangeToken before, Dataset dataset) {
        Version version = States.currentVersion(dataset);
        HeldRows rows = RowChanges.rows(
                dataset, version, DatasetCodec.of(dataset).schemas().currentId());
        return before.toBuilder()
                .setDatasetId(dataset.getId())
                .setDoublings(dataset.getSpec().getDoublings())
                .setVersion(version.getNumber())
                .setSchemas(dataset.getSchemasCount())
                .setLossesAccepted(dataset.getLossesAccepted())
                .setRows(rows);
    }

    /** Of each of the token's cursors. */
    static int[] partitions(ChangeToken.Builder token, Dataset dataset) {
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec(), token.getDoublings());
        return Arrays.stream(ranges(token, dataset, token.getDoublings()))
                .map(placement::partitionOfRange)
                .toArray();
    }

    /** A part is a range of hashes, as a partition is, so it has the same keys after a growth. */
    private static int[] ranges(ChangeTokenOrBuilder token, Dataset dataset, int doublings) {
        int count = dataset.getSpec().getPartitions() << doublings;
        int first = KeyHash.partition(firstHash(token.getPart(), token.getParts()), count);
        int last = KeyHash.partition(firstHash(token.getPart() + 1, token.getParts()) - 1, count);
        if (last - first >= Limits.PARTITIONS_PER_PART) {
            throw new TarnException(
                    ErrorCode.TOO_LARGE,
                    "A part may have " + Limits.PARTITIONS_PER_PART + " partitions, and this one has "
                            + (last - first + 1) + ". Follow the dataset in more parts");
        }
        return IntStream.rangeClosed(first, last).toArray();
    }

    /** Unsigned. Past the last part it wraps to 0. */
    private static long firstHash(long part, int parts) {
        return (((part << Integer.SIZE) + parts - 1) / parts) << Integer.SIZE;
    }
}
