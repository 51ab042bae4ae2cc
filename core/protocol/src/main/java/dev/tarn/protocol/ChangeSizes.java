package dev.tarn.protocol;

import dev.tarn.proto.ChangePageOrBuilder;

/** How servers and clients both count a page of changes. */
public final class ChangeSizes {
    /** A page ends with the row that takes it past this. */
    public static final int PAGE_BYTES = 512 << 10;

    /** The objects of a parsed row and its id, beyond what a page's own count allows for. */
    private static final int ROW_OBJECT_BYTES = 160;

    private ChangeSizes() {}

    /** About what the page takes of a client's heap. */
    public static long heapBytes(ChangePageOrBuilder page) {
        return page.getRowBytes() + (long) ROW_OBJECT_BYTES * page.getRowsCount();
    }
}
