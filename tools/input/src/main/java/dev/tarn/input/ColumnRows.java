package dev.tarn.input;

import dev.hardwood.internal.reader.Page;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts a column's pages into batches of whole rows. A row with a list may span pages. */
final class ColumnRows {
    final ColumnPages pages;

    private @Nullable Page page;
    private int at;

    ColumnRows(ColumnPages pages) {
        this.pages = pages;
    }

    ColumnBatch take(int rows) throws IOException {
        List<ColumnBatch.Slice> slices = new ArrayList<>();
        int left = rows;
        for (Page current = current(); current != null; current = current()) {
            int from = at;
            left = pass(current, left);
            if (at > from) {
                slices.add(new ColumnBatch.Slice(current, from, at));
            }
            if (at < current.size()) {
                break;
            }
        }
        if (left > 0) {
            throw new IOException("a column lacks some of its rows");
        }
        return new ColumnBatch(slices);
    }

    boolean isAtEnd() throws IOException {
        return current() == null;
    }

    /** Moves on to where the row after so many starts, or to the page's end. Returns how many have not begun yet. */
    private int pass(Page current, int rows) {
        int[] repetitions = current.repetitionLevels();
        int size = current.size();
        if (repetitions == null) {
            int count = Math.min(rows, size - at);
            at += count;
            return rows - count;
        }
        int left = rows;
        int entry = at;
        for (; entry < size; entry++) {
            if (repetitions[entry] == 0) {
                if (left == 0) {
                    break;
                }
                left--;
            }
        }
        at = entry;
        return left;
    }

    private @Nullable Page current() throws IOException {
        if (page == null || at == page.size()) {
            page = pages.next().orElse(null);
            at = 0;
        }
        return page;
    }
}
