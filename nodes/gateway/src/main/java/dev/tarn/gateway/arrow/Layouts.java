package dev.tarn.gateway.arrow;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.UnionMode;
import org.apache.avro.io.Decoder;

/** Arrow's ways to lay out a column. */
final class Layouts {
    private Layouts() {}

    /** Moves one value from Avro's encoding to Arrow's. */
    interface Copier {
        void copy(Decoder in, Buffer out) throws IOException;
    }

    static class FixedWidth extends Column {
        final Buffer data;
        final int width;
        private final Copier copier;

        FixedWidth(String name, Type type, int width, Copier copier, Buffer.Allocator allocator) {
            super(name, type, allocator);
            this.width = width;
            this.copier = copier;
            data = allocator.newBuffer();
        }

        @Override
        void readValue(Decoder in) throws IOException {
            copier.copy(in, data);
        }

        @Override
        void skipValue() {
            data.addZeros(width);
        }

        @Override
        List<Buffer> dataBuffers() {
            return List.of(data);
        }
    }

    /** Avro and Arrow encode floats alike, so a vector is one copy. */
    static final class Floats extends FixedWidth {
        Floats(String name, Type type, int width, Buffer.Allocator allocator) {
            super(name, type, width, (in, out) -> out.copy(in, width), allocator);
        }

        @Override
        void readMany(Decoder in, long count) throws IOException {
            if (isInUnion()) {
                super.readMany(in, count);
            } else {
                data.copy(in, count * width);
                count(true, (int) count);
            }
        }
    }

    static final class Booleans extends FixedWidth {
        Booleans(String name, Buffer.Allocator allocator) {
            super(
                    name,
                    Type.plain(org.apache.arrow.flatbuf.Type.Bool),
                    0,
                    (in, out) -> out.addBits(in.readBoolean(), 1),
                    allocator);
        }

        void add(boolean value) {
            data.addBits(value, 1);
            count(true, 1);
        }

        @Override
        void skipValue() {
            data.addBits(false, 1);
        }
    }

    /** A column whose values are runs of something else, told apart by offsets. */
    abstract static class Runs extends Column {
        final Buffer offsets;

        Runs(String name, Type type, Buffer.Allocator allocator) {
            super(name, type, allocator);
            offsets = allocator.newBuffer();
            offsets.addZeros(Integer.BYTES);
        }

        abstract int end();

        final void endRun() {
            offsets.grow(Integer.BYTES).putInt(end());
        }

        @Override
        final void skipValue() {
            endRun();
        }
    }

    static final class Bytes extends Runs {
        private final Buffer data;
        private final Copier copier;

        Bytes(String name, Type type, Copier copier, Buffer.Allocator allocator) {
            super(name, type, allocator);
            this.copier = copier;
            data = allocator.newBuffer();
        }

        void add(byte[] value) {
            data.grow(value.length).put(value);
            endRun();
            count(true, 1);
        }

        @Override
        void readValue(Decoder in) throws IOException {
            copier.copy(in, data);
            endRun();
        }

        @Override
        int end() {
            return data.size();
        }

        @Override
        List<Buffer> dataBuffers() {
            return List.of(offsets, data);
        }
    }

    /** Also a map, which in both encodings is a list of entries. */
    static final class Lists extends Runs {
        private final Column items;

        Lists(String name, Type type, Column items, Buffer.Allocator allocator) {
            super(name, type, allocator);
            this.items = items;
        }

        @Override
        void readValue(Decoder in) throws IOException {
            for (long count = in.readArrayStart(); count > 0; count = in.arrayNext()) {
                items.readMany(in, count);
            }
            endRun();
        }

        @Override
        int end() {
            return items.length();
        }

        @Override
        List<Buffer> dataBuffers() {
            return List.of(offsets);
        }

        @Override
        List<Column> children() {
            return List.of(items);
        }
    }

    static final class Structs extends Column {
        private final List<Column> fields;

        Structs(String name, List<Column> fields, Buffer.Allocator allocator) {
            super(name, Type.plain(org.apache.arrow.flatbuf.Type.Struct_), allocator);
            this.fields = fields;
        }

        @Override
        void readValue(Decoder in) throws IOException {
            for (Column field : fields) {
                field.read(in);
            }
        }

        @Override
        void skipValue() {
            fields.forEach(Column::addNull);
        }

        @Override
        List<Buffer> dataBuffers() {
            return List.of();
        }

        @Override
        List<Column> children() {
            return fields;
        }
    }

    /** A dense union has no validity bits, so a null is one of its first branch. */
    static final class Unions extends Column {
        private final List<Column> branches;
        private final Buffer ids;
        private final Buffer offsets;

        Unions(String name, List<Column> branches, Buffer.Allocator allocator) {
            super(name, type(branches.size()), allocator);
            this.branches = branches;
            ids = allocator.newBuffer();
            offsets = allocator.newBuffer();
        }

        private static Type type(int branches) {
            return new Type(
                    org.apache.arrow.flatbuf.Type.Union,
                    builder -> org.apache.arrow.flatbuf.Union.createUnion(
                            builder,
                            UnionMode.Dense,
                            org.apache.arrow.flatbuf.Union.createTypeIdsVector(
                                    builder, IntStream.range(0, branches).toArray())));
        }

        @Override
        void readValue(Decoder in) throws IOException {
            choose(in.readIndex()).read(in);
        }

        @Override
        void skipValue() {
            choose(0).addNull();
        }

        @Override
        void addNull() {
            skipValue();
            count(true, 1);
        }

        private Column choose(int branch) {
            ids.grow(1).put((byte) branch);
            offsets.grow(Integer.BYTES).putInt(branches.get(branch).length());
            return branches.get(branch);
        }

        @Override
        List<Buffer> dataBuffers() {
            return List.of(ids, offsets);
        }

        @Override
        List<Buffer> buffers() {
            return dataBuffers();
        }

        @Override
        List<Column> children() {
            return branches;
        }
    }

    static final class Nulls extends Column {
        Nulls(String name, Buffer.Allocator allocator) {
            super(name, Type.plain(org.apache.arrow.flatbuf.Type.Null), allocator);
        }

        @Override
        void read(Decoder in) throws IOException {
            if (isInUnion()) {
                in.readIndex();
            }
            addNull();
        }

        @Override
        void readValue(Decoder in) {}

        @Override
        void skipValue() {}

        @Override
        List<Buffer> dataBuffers() {
            return List.of();
        }

        @Override
        List<Buffer> buffers() {
            return List.of();
        }
    }
}
