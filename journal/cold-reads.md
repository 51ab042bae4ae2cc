# Data larger than memory

Stores are mapped, so any access may wait for the disk, and all reads on that thread with it. The first answer asked the kernel
about each key (`mincore`), and had a pool of threads load the cold ones with `madvise`. One core then held 21,000 to 23,000 keys
of 15 KB a second with 30% of them cold, about 45 µs a key. A server that had stopped asking, after a run of warm keys, let the next
cold ones block its network thread. Pushes and compaction went through the same page cache, and pushed hot pages out.

## Options

A prototype without versions or a log had compared the ways to read, at 40,000 keys a second beside writes:

| Direct reads by | CPU µs a key | Against it |
|---|--:|---|
| io_uring | 22–24 | Default containers forbid it |
| Linux AIO | 22–23 | Linux only. Submitting can block on a file's metadata |
| A pool of threads | 34–38 | Kept as the fallback |

| Question | Options | Choice |
|---|---|---|
| Which files are read directly | All, through one cache; each key by asking the kernel; whole datasets by a plan | A plan. Data that fits keeps its mapping and pays one flag a partition, where it used to pay a system call a key after each miss. Any cache of our own adds a copy and a hash table to a 1 KB read of half a microsecond |
| What the cache is keyed by | The file's page; the entry's place; the key | The key, checked against the place. Popular keys are also the ones that are overwritten, and by place each would start again as unpopular |
| A request whose entries are at the disk | Look it up again once they are cached; keep its located batch | Keep the batch. A second look-up may find a newer entry, and a key that is overwritten every 20 ms might never be answered |
| Writes | `O_DIRECT`; the page cache, written behind in pieces of 128 KiB and dropped | Written behind. Chunks are not aligned, followers read the tail at once, and a direct write that extends a file locks out its direct reads. Waiting for each piece with `sync_file_range` would take a write error from the `fsync` that must report it, so a timer paces them |
| Old segments | Overwrite them; shrink them in steps | Shrink. A reused file ends in old frames and keeps deleted values. The prototype held 120,000 keys a second with reuse and 80,000 without, so this is the next thing to try |

## What the profile showed

`tarn bench dense` with 2 GB, at 40,000 keys a second, on cores that other work shared. Each row is one run, so small steps are noise.

| Step | CPU µs a key |
|---|--:|
| The disk's thread writes the reply, and hands it to the network thread | 34–41 |
| The network thread writes it, and sends it without a copy | 30–31 |
| A full cache takes one in four new keys; buffers on huge pages; a longer warm-up | 26 |

We expected the thread that reaps the reads to be the cheapest place to answer. But the cached entries had been copied on another
core, and the hop was needed anyway. Offering every miss to the cache cost a tenth of the CPU, for entries that were mostly evicted
unread; taking one in four left the share of cold keys at 45%.

Saving a segment's index, and pointing keys to a merged segment, each read the segment back. With large values their hints now stay
on the heap until they are saved, at most a byte for each 256 of the file.

The first tails were hundreds of milliseconds, and we suspected other programs' `fsync`. A probe beside the run read the same disk
in 0.2 ms, and the tails fell with the load on the shared cores.
