package dev.tarn.server.rows;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import dev.tarn.proto.KeyOrigin;
import dev.tarn.proto.RowPage;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.delta.KeyReplay;
import dev.tarn.store.erasure.StreamErasures;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StreamEntry;

/** Looks a key up in each layer of a version, for `tarn explain`. It may wait for the disk. */
public final class KeyOrigins {
    /** Leaves a reply room for a pushed row and a checkpointed one. */
    private static final int MAX_VALUE_BYTES = Limits.VALUE_BYTES;

    private KeyOrigins() {}

    /** The page has the replica's position from before this call, which moves up to the value's if that is later. */
    public static RowPage addTo(RowPage.Builder page, Layers layers, DatasetCodec codec, byte[] key) {
        KeyOrigin.Builder origin = page.getOriginBuilder();
        if (new StreamErasures(layers.stream(), codec.placement()).contains(key)) {
            origin.setErased(true);
            return page.build();
        }
        try {
            RowReader.Resolved now = LargeMerges.inTurn(
                    LargeMerges.MOST_BYTES, turn -> new RowReader(layers, codec, ColdPagePolicy.LOAD).read(key, turn));
            page.setPosition(Math.max(page.getPosition(), now.position()));
            byte[] value = now.value();
            if (value != null && value.length > MAX_VALUE_BYTES) {
                origin.setOversized(true);
            } else if (value != null) {
                origin.setValue(unsafeWrap(value));
            }
        } catch (TarnException e) {
            if (e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
            origin.setOversized(true);
        }
        RowReader reader = new RowReader(layers, codec, ColdPagePolicy.LOAD);
        Layers.Beneath beneath = reader.owner(key).beneath();
        origin.setEventsFromMs(reader.eventsFromMs(key));
        origin.setPatchId(beneath.patch() ? beneath.pushId() : 0);
        Layers.Beneath alone = beneath.under(beneath.checkpoint(), Long.MAX_VALUE, beneath.eventsFromMs());
        RowReader below = new RowReader(new Layers(layers.stream(), null, alone), codec, ColdPagePolicy.LOAD);
        byte[] pushed =
                LargeMerges.inTurn(LargeMerges.MOST_BYTES, turn -> below.within(turn, () -> below.pushedRow(key)));
        if (pushed != null) {
            origin.setPushedRow(unsafeWrap(pushed));
        }
        StreamEntry checkpointed = below.findOrCarried(key);
        if (checkpointed != null) {
            origin.setCheckpointed(KeyReplay.hollowDelta(below, checkpointed, key, codec));
        }
        return page.build();
    }
}
