package dev.tarn.server.read;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.HiddenRows;
import dev.tarn.records.RowEditor;
import dev.tarn.records.ViewFunction;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.store.lookup.ExcerptReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One request's projection or scores. A large record that has been seen before is read only in part. */
final class ViewRead {
    /** Null unless the caller asks about rows that lack a required field. */
    final @Nullable Function<RowEditor, byte[]> ifUnfinished;

    private final ViewFunction function;
    private final ExcerptReader excerpts;
    private final List<String> fields;
    private final long purpose;

    /** @param schemaId the newest that the caller shows, which may be a held push's */
    ViewRead(DatasetView dataset, int schemaId, View view, ExcerptReader excerpts, int keys) {
        DatasetCodec codec = dataset.codec().showing(schemaId);
        function = codec.view(view);
        this.excerpts = excerpts;
        fields = switch (view) {
            case View.Score score -> List.of(score.field());
            case View.Fields named -> named.names();
            case View.Rows _ -> throw new IllegalArgumentException("A list is no view of one row");
        };
        ifUnfinished = view instanceof View.Fields named && named.hiddenToo()
                ? row -> HiddenRows.unfinished(row, codec, named.names())
                : null;
        // A name may hold any character, and a new schema may give it to another field.
        HashStream64 subject = Hashing.xxh3_64().hashStream();
        subject.putLong(dataset.dataset().getId()).putInt(codec.schemas().currentId());
        // A score and a projection of one field may need different parts of the record.
        subject.putBoolean(view instanceof View.Score);
        fields.forEach(subject::putString);
        purpose = subject.getAsLong();
        excerpts.prepare(keys, purpose);
    }

    /** As {@link ExcerptReader#read}. */
    boolean readExcerpt(int key) {
        return excerpts.read(key);
    }

    /** The next call may overwrite the result. */
    byte[] ofExcerpt(byte[] bytes, int start, int length) {
        return function.applyToExcerpt(bytes, start, length);
    }

    /** The bytes of a value that this view depends on. */
    byte[] excerptOf(byte[] value) {
        ViewFunction.Span span = function.span(ByteBuffer.wrap(value));
        int rangeBytes = span.end() - span.start();
        return ByteBuffer.allocate(span.idBytes() + rangeBytes)
                .put(value, 0, span.idBytes())
                .put(value, span.start(), rangeBytes)
                .array();
    }

    /** A hash of all that decides which excerpt of a given value is wanted. */
    long purpose() {
        return purpose;
    }

    List<String> fields() {
        return fields;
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
