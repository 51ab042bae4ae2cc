package dev.tarn.input;

import com.google.common.base.Suppliers;
import com.google.common.primitives.ImmutableIntArray;
import dev.hardwood.internal.reader.Page;
import java.lang.reflect.Array;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Some rows of one Parquet column. It has an entry for each value, and for each null or empty list above one. An entry's
 * repetition level says which list it continues, and its definition level how much of its path exists.
 */
final class ColumnBatch {
    /** The rows, or the items of the lists at one depth: the entries that repeat no deeper list, and exist this far. */
    record Depth(int repetition, int definition) {
        static final Depth ROWS = new Depth(0, 0);

        Depth inner(int itemDefinition) {
            return new Depth(repetition + 1, itemDefinition);
        }
    }

    record Slice(Page page, int from, int to) {
        int definition(int entry) {
            return page.definitionLevels() == null ? page.maxDefinitionLevel() : page.definitionLevels()[entry];
        }

        boolean isItem(int entry, Depth depth) {
            return (page.repetitionLevels() == null || page.repetitionLevels()[entry] <= depth.repetition)
                    && definition(entry) >= depth.definition;
        }

        boolean isDense() {
            int[] definitions = page.definitionLevels();
            int whole = page.maxDefinitionLevel();
            int gaps = 0;
            for (int entry = definitions == null ? to : from; entry < to; entry++) {
                gaps |= definitions[entry] ^ whole;
            }
            return gaps == 0;
        }

        Object values() {
            return switch (page) {
                case Page.BooleanPage typed -> typed.values();
                case Page.IntPage typed -> typed.values();
                case Page.LongPage typed -> typed.values();
                case Page.FloatPage typed -> typed.values();
                case Page.DoublePage typed -> typed.values();
                case Page.ByteArrayPage typed -> typed.values();
            };
        }
    }

    private final List<Slice> slices;
    /** Whether every entry is a value. Found late, by the thread that decodes the rows. */
    private final Supplier<Boolean> dense;

    ColumnBatch(List<Slice> slices) {
        this.slices = slices;
        dense = Suppliers.memoize(() -> slices.stream().allMatch(Slice::isDense));
    }

    /** An array of the column's physical type, with an element for each item at its innermost depth, and perhaps more. */
    Object values(Depth innermost) {
        int entries = slices.stream().mapToInt(slice -> slice.to - slice.from).sum();
        Object values = Array.newInstance(slices.getFirst().values().getClass().componentType(), entries);
        boolean allAreItems = innermost.definition == 0 || dense.get();
        int count = 0;
        for (Slice slice : slices) {
            for (int start = slice.from; start < slice.to; ) {
                int end = allAreItems ? slice.to : start;
                while (end < slice.to && slice.definition(end) >= innermost.definition) {
                    end++;
                }
                System.arraycopy(slice.values(), start, values, count, end - start);
                count += end - start;
                start = end + 1;
            }
        }
        return values;
    }

    /** The items at a depth in which the node of this definition level is null. */
    BitSet nulls(Depth depth, int definition) {
        BitSet nulls = new BitSet();
        int item = 0;
        for (Slice slice : dense.get() ? List.<Slice>of() : slices) {
            for (int entry = slice.from; entry < slice.to; entry++) {
                if (slice.isItem(entry, depth)) {
                    if (slice.definition(entry) < definition) {
                        nulls.set(item);
                    }
                    item++;
                }
            }
        }
        return nulls;
    }

    /** For each item at the outer depth, its first one at the inner; and then the count of those. */
    int[] starts(Depth outer, Depth inner) {
        ImmutableIntArray.Builder starts = ImmutableIntArray.builder();
        int count = 0;
        for (Slice slice : slices) {
            int[] repetitions = slice.page.repetitionLevels();
            int[] definitions = slice.page.definitionLevels();
            for (int entry = slice.from; entry < slice.to; entry++) {
                if (repetitions[entry] <= outer.repetition && definitions[entry] >= outer.definition) {
                    starts.add(count);
                }
                if (repetitions[entry] <= inner.repetition && definitions[entry] >= inner.definition) {
                    count++;
                }
            }
        }
        return starts.add(count).build().toArray();
    }
}
