package dev.tarn.gateway.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.apache.arrow.flatbuf.Field;
import org.apache.avro.io.Decoder;

/** An Arrow array that grows by values in Avro's binary encoding. */
abstract class Column {
    /**
     * Arrow's description of a type.
     *
     * @param table builds the type's table, and returns its offset
     */
    record Type(byte id, ToIntFunction<FlatBufferBuilder> table) {
        /** One without parameters. */
        static Type plain(byte id) {
            return new Type(id, builder -> {
                builder.startTable(0);
                return builder.endTable();
            });
        }
    }

    final String name;
    /** Arrow asks that a map's entries and keys aren't. */
    boolean nullable = true;

    private final Type type;
    private final Buffer validity;
    private int branch = -1;
    private int length;
    private int nulls;

    Column(String name, Type type, Buffer.Allocator allocator) {
        this.name = name;
        this.type = type;
        validity = allocator.newBuffer();
    }

    abstract void readValue(Decoder in) throws IOException;

    /** Fills the place of a null. */
    abstract void skipValue();

    /** Those after the validity bits. */
    abstract List<Buffer> dataBuffers();

    List<Column> children() {
        return List.of();
    }

    /** Its values come in a union with null, in which they are this branch. */
    final void readAsBranch(int index) {
        branch = index;
    }

    final boolean isInUnion() {
        return branch >= 0;
    }

    void read(Decoder in) throws IOException {
        if (isInUnion() && in.readIndex() != branch) {
            addNull();
        } else {
            readValue(in);
            count(true, 1);
        }
    }

    void readMany(Decoder in, long count) throws IOException {
        for (long i = 0; i < count; i++) {
            read(in);
        }
    }

    void addNull() {
        skipValue();
        count(false, 1);
    }

    /** The validity bits are left out until the first null. */
    final void count(boolean valid, int values) {
        if (!valid && nulls == 0) {
            validity.addBits(true, length);
        }
        nulls += valid ? 0 : values;
        length = Math.addExact(length, values);
        if (nulls > 0) {
            validity.addBits(valid, values);
        }
    }

    final int length() {
        return length;
    }

    final int nulls() {
        return nulls;
    }

    List<Buffer> buffers() {
        List<Buffer> buffers = new ArrayList<>(List.of(validity));
        buffers.addAll(dataBuffers());
        return buffers;
    }

    /** Builds its entry in the schema, and returns the offset. */
    final int describe(FlatBufferBuilder builder) {
        int[] children =
                children().stream().mapToInt(child -> child.describe(builder)).toArray();
        int childrenOffset = Field.createChildrenVector(builder, children);
        int nameOffset = builder.createString(name);
        int typeOffset = type.table().applyAsInt(builder);
        return Field.createField(builder, nameOffset, nullable, type.id(), typeOffset, 0, childrenOffset, 0);
    }
}
