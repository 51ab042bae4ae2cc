package dev.tarn.server.scan;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import dev.tarn.proto.ChangeCursor;
import dev.tarn.proto.ChangePage;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.ReadChanges;
import dev.tarn.protocol.ChangeSizes;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.RowChanges;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.ListedKeys;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.rows.ChangedKeys;
import dev.tarn.server.rows.LargeMerges;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Proposals;
import dev.tarn.server.rows.RowReader;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.PrefixDirectory;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StreamedPrefixes;
import java.util.Optional;
import java.util.function.Supplier;

/** Fills one page with what the {@link ChangedKeys} read as. It blocks. */
final class ChangedRows extends Proposals {
    /** What a look-up costs beside its bytes. */
    private static final int ROW_OVERHEAD_BYTES = 64;

    /** A page can't end within one record, and that may erase many prefixes. */
    private static final int MOST_ROWS = 100_000;

    private final Replica replica;
    private final ReadChanges call;
    private final Dataset dataset;

    /** A later state, which is sure to list the layers that are read. */
    private final Supplier<Dataset> known;

    private final ChangePage.Builder page;
    private final int pageBytes;
    private final KeyPlacement placement;
    private final ChangedKeys keys;
    private final RowReader reader;
    private final ListedKeys listed = new ListedKeys();
    private final byte[] buffer = new byte[PrefixDirectory.BUFFER_BYTES];
    private long bytes;
    private long floor;

    ChangedRows(Replica replica, ReadChanges call, Supplier<Dataset> known, ChangePage.Builder page, int pageBytes) {
        super(pageBytes / 2);
        this.replica = replica;
        this.call = call;
        dataset = known.get();
        this.known = known;
        this.page = page;
        this.pageBytes = pageBytes;
        placement = KeyPlacement.of(dataset.getSpec(), call.getDoublings());
        keys = new ChangedKeys(replica, call.getVersion(), dataset);
        reader = new RowReader(keys.layers(), DatasetCodec.of(dataset), ColdPagePolicy.MAP);
    }

    /** A page, and what the budget is charged for it. */
    record Filled(ChangePage page, long costBytes) {}

    Filled fill() {
        Optional<ChangeCursor> next = keys.step(call.getCursor(), call.getLayersList(), this);
        keys.requireUnchanged();
        next.filter(_ -> !mayLackErasedKeys())
                .ifPresentOrElse(
                        cursor -> {
                            long reached = Math.max(floor, cursor.getFloor());
                            page.setCursor(cursor.toBuilder().setFloor(reached > cursor.getPosition() ? reached : 0));
                        },
                        page::clearRows);
        long needed = ChangeSizes.heapBytes(page.setRowBytes(page.getRowsCount() > 0 ? bytes : 0));
        if (call.hasRoomBytes() && needed > call.getRoomBytes()) {
            page.clearRows().clearRowBytes().clearCursor().setNeededBytes(needed);
        }
        return new Filled(page.build(), Math.max(bytes, bytesRead()));
    }

    /**
     * An erased prefix's keys are sought only in the layers that are served at that time. So the consumer may still hold those of a patch
     * that it has yet to go through, and a rewrite of that patch has left them out.
     */
    private boolean mayLackErasedKeys() {
        Dataset now = known.get();
        return placement.columns() > 0
                && now.hasLedger()
                && call.getLayersList().stream()
                        .skip(Math.max(
                                call.getSnapshotLayers(), call.getCursor().getLayersDone()))
                        .anyMatch(patch -> RowChanges.mayBeRewritten(now, patch));
    }

    @Override
    protected boolean isFull() {
        return bytes >= pageBytes || (call.getPageBytes() > 0 && bytes >= call.getPageBytes());
    }

    private boolean isWanted(long placingHash) {
        return KeyHash.partition(placingHash, call.getParts()) == call.getPart()
                && placement.partitionOfHash(placingHash) == call.getPartition();
    }

    @Override
    protected void take(byte[] key) {
        if (!isWanted(placement.prefixHash(key, 0, key.length))) {
            return;
        }
        ChangePage.Row.Builder row = ChangePage.Row.newBuilder().setKey(unsafeWrap(key));
        try {
            RowReader.Resolved found = LargeMerges.inTurn(LargeMerges.MOST_BYTES, turn -> reader.read(key, turn));
            floor = Math.max(floor, found.position());
            byte[] stored = found.stored();
            if (stored != null) {
                // The page may be nearly full already, and must fit a reply.
                Limits.check("A row's size in bytes", stored.length, Limits.REQUEST_BYTES - 2L * pageBytes);
                row.setValue(unsafeWrap(stored));
                bytes += PackedValues.isPacked(stored, 0, stored.length)
                        ? PackedValues.unpackedBytes(stored) - stored.length
                        : 0;
            } else if (reader.isErased(key)) {
                row.setErased(ErasedKeys.print(placement, key));
            }
        } catch (TarnException e) {
            if (e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
            row.setTooLarge(true);
        }
        add(row.build());
    }

    private void add(ChangePage.Row row) {
        page.addRows(row);
        bytes += row.getSerializedSize() + ROW_OVERHEAD_BYTES;
    }

    @Override
    protected boolean addErasure(KeyPrint print, long offset) {
        if (!isWanted(print.getScreen())) {
            return true;
        }
        add(ChangePage.Row.newBuilder().setErased(print).build());
        return placement.columns() == 0 || (layersHaveKeysOf(offset) && addKeysOfPrefix(print.getScreen()));
    }

    @Override
    protected void addRepeatedErasure(KeyPrint print) {
        if (isWanted(print.getScreen())) {
            add(ChangePage.Row.newBuilder().setErased(print).build());
        }
    }

    /** Whether every layer that may be served is proven to have the keys that this erasure hides. */
    private boolean layersHaveKeysOf(long erasure) {
        int partition = Partitions.inStream(dataset, call.getPartition());
        return States.neededPushes(known.get()).stream()
                .filter(push -> !States.running(push))
                .allMatch(push -> switch (PushKind.of(push)) {
                    // A patch takes no layer's place, and RowChanges judges a merge.
                    case PATCH, MERGE -> true;
                    // These leave out only the erasures that a replica needs before it may serve them.
                    case FULL, DELTAS, CHECKPOINT, REWRITE ->
                        States.minPosition(push).get(partition) <= erasure;
                });
    }

    /** A prefix's screen is its hash, by which the lists' directories find its keys. A single key's screen finds none. */
    private boolean addKeysOfPrefix(long screen) {
        listed.begin(placement, screen);
        listed.expectRepeats();
        StreamedPrefixes streamed = replica.prefixes();
        if (streamed == null || !streamed.isCaughtUp()) {
            throw noDirectory();
        }
        try {
            streamed.addTo(listed, 0, Long.MAX_VALUE);
            addKeysOfPrefix(keys.layers());
        } catch (TarnException e) {
            if (e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
            return false;
        }
        for (int key = 0; key < listed.count(); key++) {
            take(listed.copyOf(key));
        }
        return page.getRowsCount() <= MOST_ROWS;
    }

    private void addKeysOfPrefix(Layers layers) {
        for (Base base : layers.bases().toList()) {
            PrefixDirectory directory = base.prefixes();
            if (directory == null) {
                throw noDirectory();
            }
            // No key that a base holds for its own purposes has that hash.
            directory.addTo(listed, (_, _, _) -> false, buffer, Long.MAX_VALUE);
        }
    }

    private static TarnException noDirectory() {
        return new TarnException(ErrorCode.UNAVAILABLE, "The replica is still making its directories of prefixes");
    }
}
