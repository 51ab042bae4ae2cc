package dev.tarn.records;

import java.util.Arrays;
import java.util.List;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** The {@link Resolution} of two records: which of the writer's fields each of the reader's comes from. */
final class RecordResolution extends Resolution {
    /** A field of the writer's, the reader's field that takes it, and how. */
    record Link(Schema.Field from, Schema.Field to, Resolution how) {
        /** An earlier release ignored aliases, so a dataset may have one that joins two unrelated fields. */
        boolean isUsable() {
            return how.isSound || from.name().equals(to.name());
        }
    }

    private final Schema writer;
    private final Schema reader;
    /** In the order of the reader's fields. */
    private final @Nullable Link[] links;

    private final @Nullable Link[] byWriter;

    private RecordResolution(Schema writer, Schema reader, @Nullable Link[] links, boolean identity, boolean sound) {
        super(identity, sound);
        this.writer = writer;
        this.reader = reader;
        this.links = links;
        byWriter = new Link[writer.getFields().size()];
        for (Link link : links) {
            if (link != null && link.isUsable()) {
                byWriter[link.from.pos()] = link;
            }
        }
    }

    static RecordResolution plan(Schema writer, Schema reader, Planner planner) {
        @Nullable Link[] links = new Link[reader.getFields().size()];
        boolean identity = links.length == writer.getFields().size();
        boolean sound = true;
        for (Schema.Field to : reader.getFields()) {
            Schema.Field from = Names.counterpart(reader, to, writer);
            if (from == null) {
                identity = false;
                sound &= Types.isOptional(to);
            } else {
                Resolution how = planner.plan(from.schema(), to.schema());
                links[to.pos()] = new Link(from, to, how);
                identity &= how.isIdentity && from.pos() == to.pos();
                sound &= how.isSound;
            }
        }
        return new RecordResolution(writer, reader, links, identity, sound);
    }

    /** Where a field of the writer's goes. Null if the reader lacks it. */
    @Nullable
    Link from(Schema.Field written) {
        return byWriter[written.pos()];
    }

    /** Where a field of the reader's comes from. Null if it takes its default. */
    @Nullable
    Link to(Schema.Field wanted) {
        Link link = links[wanted.pos()];
        return link != null && link.isUsable() ? link : null;
    }

    @Override
    void copy(Cursor in, Sink out) {
        if (isIdentity) {
            out.copy(in, writer);
        } else {
            copy(writer.getFields(), in, out);
        }
    }

    /** From bytes that hold only these fields of the writer's, as a projection does. */
    void copy(List<Schema.Field> present, Cursor in, Sink out) {
        int[] starts = new int[links.length];
        Arrays.fill(starts, -1);
        for (Schema.Field field : in.enter(present)) {
            Link link = from(field);
            if (link != null) {
                starts[link.to.pos()] = in.position();
            }
            in.skip(field.schema());
        }
        int end = in.position();
        out.spend(Math.max(0, links.length - present.size()));
        for (Schema.Field field : reader.getFields()) {
            Link link = links[field.pos()];
            if (link == null || starts[field.pos()] < 0) {
                Defaults.write(field, out);
                continue;
            }
            in.seek(starts[field.pos()]);
            try {
                link.how.copy(in, out);
            } catch (Misfit e) {
                throw e.in(field.name());
            }
        }
        in.seek(end);
    }

    @Override
    void check(String writerName, String readerName) {
        for (Schema.Field field : isSound ? List.<Schema.Field>of() : reader.getFields()) {
            Link link = links[field.pos()];
            try {
                if (link != null) {
                    link.how.check(writerName, readerName);
                } else if (!Types.isOptional(field)) {
                    throw new Misfit("is required in " + readerName + " and missing from " + writerName);
                }
            } catch (Misfit e) {
                throw e.in(field.name());
            }
        }
    }
}
