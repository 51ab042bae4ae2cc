package dev.tarn.records;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;

/**
 * How values that one schema wrote are read under another. These are Avro's rules, with the differences that
 * {@link Names} and {@link Branches} describe, and two more: a nullable field defaults to null, and the type null,
 * which a column has before its first value, reads anything as null.
 *
 * <p>One exists for any pair of schemas. {@link #check} says whether every value can be read. Without it, only a value
 * that can't be read fails, which keeps readable what earlier releases accepted under looser rules.
 */
abstract class Resolution {
    /** Whether the bytes mean the same under both schemas. */
    final boolean isIdentity;
    /** Whether every value can be read. */
    final boolean isSound;

    Resolution(boolean isIdentity, boolean isSound) {
        this.isIdentity = isIdentity;
        this.isSound = isSound;
    }

    static RecordResolution ofRecords(Schema writer, Schema reader) {
        return new Planner().records(writer, reader);
    }

    abstract void copy(Cursor in, Sink out);

    /** Refuses, with the path of the field at fault, unless it is sound. */
    void check(String writerName, String readerName) {}

    /** Resolves each pair of records once, however often the schemas use them. */
    static final class Planner {
        private final IdentityHashMap<Schema, Map<Schema, RecordResolution>> known = new IdentityHashMap<>();

        RecordResolution records(Schema writer, Schema reader) {
            Map<Schema, RecordResolution> byReader = known.computeIfAbsent(writer, unused -> new IdentityHashMap<>(2));
            RecordResolution plan = byReader.get(reader);
            if (plan == null) {
                plan = RecordResolution.plan(writer, reader, this);
                byReader.put(reader, plan);
            }
            return plan;
        }

        Resolution plan(Schema writer, Schema reader) {
            List<Resolution> branches = new ArrayList<>();
            boolean identity = writer.isUnion() == reader.isUnion()
                    && Types.branches(writer).size() == Types.branches(reader).size();
            for (Schema from : Types.branches(writer)) {
                Branch branch = branch(writer, from, reader);
                identity &= branch.index == branches.size() && branch.isSound && branch.content.isIdentity;
                branches.add(branch);
            }
            if (identity) {
                return new AsIs(writer);
            }
            return writer.isUnion() ? new Union(branches) : branches.get(0);
        }

        private Branch branch(Schema writer, Schema from, Schema reader) {
            List<Schema> choices = Types.branches(reader);
            if (Types.isUntyped(reader) && from.getType() != Schema.Type.NULL) {
                return new Branch(writer, reader, 0, new Skip(from), true);
            }
            int index = Branches.same(writer, from, reader);
            if (index == Branches.NONE) {
                index = Branches.first(choices, to -> widens(from, to));
            }
            boolean certain = index != Branches.NONE && !(writer.isUnion() && areUnrelated(from, choices.get(index)));
            if (index == Branches.NONE && from.getType() == Schema.Type.RECORD) {
                index = Branches.sameFields(writer, from, reader);
            }
            Resolution content =
                    index == Branches.NONE ? new Unreadable(from, reader) : content(from, choices.get(index));
            return new Branch(writer, reader, index, content, certain);
        }

        private Resolution content(Schema from, Schema to) {
            return switch (to.getType()) {
                case RECORD -> records(from, to);
                case ARRAY -> new Items(false, plan(from.getElementType(), to.getElementType()));
                case MAP -> new Items(true, plan(from.getValueType(), to.getValueType()));
                case ENUM -> new Symbols(from, to);
                default -> from.getType() == to.getType() ? new AsIs(from) : new Widening(from, to);
            };
        }

        private static boolean widens(Schema from, Schema to) {
            Kind wide = Kind.of(to);
            return switch (Kind.of(from)) {
                case INT -> wide == Kind.LONG || wide == Kind.FLOAT || wide == Kind.DOUBLE;
                case LONG -> wide == Kind.FLOAT || wide == Kind.DOUBLE;
                case FLOAT -> wide == Kind.DOUBLE;
                default -> false;
            };
        }

        /** Records that share neither their name nor a field are not two versions of one type. */
        private static boolean areUnrelated(Schema from, Schema to) {
            return from.getType() == Schema.Type.RECORD
                    && !Names.sameType(from, to)
                    && !from.getFields().isEmpty()
                    && !to.getFields().isEmpty()
                    && from.getFields().stream().allMatch(field -> Names.counterpart(from, field, to) == null);
        }
    }

    private static Misfit unreadable(Schema writer, String writerName, Schema reader, String readerName) {
        return new Misfit("is " + Types.describe(writer) + " in " + writerName + ", which can't be read as "
                + Types.describe(reader) + " in " + readerName);
    }

    private static final class AsIs extends Resolution {
        private final Schema type;

        AsIs(Schema type) {
            super(true, true);
            this.type = type;
        }

        @Override
        void copy(Cursor in, Sink out) {
            out.copy(in, type);
        }
    }

    private static final class Skip extends Resolution {
        private final Schema type;

        Skip(Schema type) {
            super(false, true);
            this.type = type;
        }

        @Override
        void copy(Cursor in, Sink out) {
            in.skip(type);
        }
    }

    private static final class Unreadable extends Resolution {
        private final Schema from;
        private final Schema reader;

        Unreadable(Schema from, Schema reader) {
            super(false, false);
            this.from = from;
            this.reader = reader;
        }

        @Override
        void copy(Cursor in, Sink out) {
            throw unreadable(from, "a stored value", reader, "the reader's schema");
        }
    }

    private static final class Widening extends Resolution {
        private final Schema.Type from;
        private final Schema.Type to;

        Widening(Schema from, Schema to) {
            super(false, true);
            this.from = from.getType();
            this.to = to.getType();
        }

        @Override
        void copy(Cursor in, Sink out) {
            switch (to) {
                case LONG -> out.writeLong(in.readLong());
                case FLOAT -> out.writeFloat((float) in.readLong());
                default ->
                    out.writeDouble(from == Schema.Type.FLOAT ? (double) in.readFloat() : (double) in.readLong());
            }
        }
    }

    private static final class Symbols extends Resolution {
        private final Schema from;
        private final Schema to;

        Symbols(Schema from, Schema to) {
            super(
                    from.getEnumSymbols().equals(to.getEnumSymbols()),
                    Types.hasSymbols(to, from) || to.getEnumDefault() != null);
            this.from = from;
            this.to = to;
        }

        @Override
        void copy(Cursor in, Sink out) {
            String written = in.readChoice(from.getEnumSymbols());
            String symbol = to.hasEnumSymbol(written) ? written : to.getEnumDefault();
            if (symbol == null) {
                throw Misfit.expected(to, written);
            }
            out.writeLong(to.getEnumOrdinal(symbol));
        }

        @Override
        void check(String writerName, String readerName) {
            if (!isSound) {
                throw unreadable(from, writerName, to, readerName);
            }
        }
    }

    /** Of an array, or with keys of a map. */
    private static final class Items extends Resolution {
        private final boolean keyed;
        private final Resolution item;

        Items(boolean keyed, Resolution item) {
            super(item.isIdentity, item.isSound);
            this.keyed = keyed;
            this.item = item;
        }

        @Override
        void copy(Cursor in, Sink out) {
            for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
                out.writeLong(count);
                for (int i = 0; i < count; i++) {
                    if (keyed) {
                        out.writeBytes(in.read(in.readLong()));
                    }
                    int read = in.position();
                    int written = out.size();
                    item.copy(in, out);
                    if (!keyed && in.position() == read) {
                        // The items are blank, so they are all alike.
                        out.repeatFrom(written, count - 1);
                        break;
                    }
                }
            }
            out.writeLong(0);
        }

        @Override
        void check(String writerName, String readerName) {
            item.check(writerName, readerName);
        }
    }

    private static final class Union extends Resolution {
        private final List<Resolution> branches;

        Union(List<Resolution> branches) {
            super(false, branches.stream().allMatch(branch -> branch.isSound));
            this.branches = branches;
        }

        @Override
        void copy(Cursor in, Sink out) {
            in.readChoice(branches).copy(in, out);
        }

        @Override
        void check(String writerName, String readerName) {
            branches.forEach(branch -> branch.check(writerName, readerName));
        }
    }

    /** One branch of the writer's, into the reader's branch at {@code index}. */
    private static final class Branch extends Resolution {
        private final Schema writer;
        private final Schema reader;
        private final int index;
        private final Resolution content;
        private final boolean certain;

        Branch(Schema writer, Schema reader, int index, Resolution content, boolean certain) {
            super(false, certain && content.isSound);
            this.writer = writer;
            this.reader = reader;
            this.index = index;
            this.content = content;
            this.certain = certain;
        }

        @Override
        void copy(Cursor in, Sink out) {
            if (reader.isUnion()) {
                out.writeLong(index);
            }
            content.copy(in, out);
        }

        @Override
        void check(String writerName, String readerName) {
            if (!certain) {
                throw unreadable(writer, writerName, reader, readerName);
            }
            content.check(writerName, readerName);
        }
    }
}
