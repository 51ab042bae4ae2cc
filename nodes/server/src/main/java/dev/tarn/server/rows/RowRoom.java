package dev.tarn.server.rows;

/** Is asked before a row takes room on the heap. It may wait for that room, or throw. */
public interface RowRoom {
    RowRoom UNBOUNDED = new RowRoom() {
        @Override
        public void beforeCopying(int bytes) {}

        @Override
        public void beforeMerging(long bytes) {}
    };

    /** An entry of this size is about to be read, or a value unpacked to it. */
    void beforeCopying(int bytes);

    /** Updates are about to be applied. It is called first with the size of their parts, and again once the whole row's is known. */
    void beforeMerging(long bytes);
}
