# Keeping the disk off the network thread

Stores are mapped, so any access may wait for the disk, and all reads on that thread with it. Asking the kernel (`mincore`)
costs several times as much as reading a key from memory, so it can't be done always. Reading the code for what a network
thread touches unasked found four cases:

| Case | Options | Choice |
|---|---|---|
| An evicted page of a base's index | Lock the index in memory, which needs rights; copy it to the heap, which fails when the index itself is too large; ask about its page too | Ask |
| Cold keys after a start, before a sample has hit one | Ask about every key whenever load is light, which slows every idle server's large requests; start out wary | Start wary |
| The base's row under a partial update, which was also read page by page | Ask for every such key, though most under a time to live need no base; ask once it is known to be needed | Ask then, and set the request aside |
| A thread that waits in a page fault keeps the JVM from a safepoint, so a collection would stop all reads until the disk answers | Wait in native code, with `MADV_POPULATE_READ` | That |

`ColdReadTest` evicts pages to show the first three. The fourth follows from how the JVM stops threads; we didn't measure it
apart.

Wariness used to last 5 s after a miss. It now lasts 100,000 keys, which is 25 s at 4,000 keys a second and a fraction of a
second at a million. So a slow server stays careful, and one stray miss costs a fast one little. Counting a thread's major
faults would notice the next miss at once, where the sample may let some pass, but only on Linux; we kept the one way.
