package dev.tarn.server.read;

import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.get.View;
import dev.tarn.records.ViewFunction;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.store.ExcerptReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** One request's projection or scores. A large record that has been seen before is read only in part. */
final class ViewRead {
    private final ViewFunction function;
    private final ExcerptReader excerpts;

    ViewRead(DatasetView dataset, View view, MathChoice math, ExcerptReader excerpts, int keys) {
        function = view instanceof View.Score
                ? dataset.codec().view(view, math.get())
                : dataset.codec().view(view);
        this.excerpts = excerpts;
        String fields = switch (view) {
            case View.Score score -> score.field();
            case View.Fields named -> String.join(",", named.names());
        };
        excerpts.prepare(keys, dataset.dataset().getId() ^ KeyHash.of(fields.getBytes(StandardCharsets.UTF_8)));
    }

    /** Null if the key has to be read whole. */
    byte @Nullable [] ofExcerpt(int key) {
        return excerpts.read(key) ? function.applyToExcerpt(excerpts.excerpt()) : null;
    }

    /** The position that shows the last excerpt's value. */
    long excerptPosition() {
        return excerpts.streamOffset() + 1;
    }

    byte[] of(ByteBuffer value) {
        return function.apply(value);
    }

    /** Takes the stored value that the look-up has just found for a key. */
    void remember(int key, ByteBuffer value) {
        if (excerpts.isLarge(key)) {
            ViewFunction.Span span = function.span(value);
            excerpts.remember(key, span.idBytes(), span.start(), span.end());
        }
    }
}
