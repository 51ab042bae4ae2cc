# H11: a push as of an earlier cut stalled the stream

**Found by** a tester, a model: report servers.md.

**How it showed.** While a new version folded 4 million additions, no saved write became readable in any region for over 10 s.

**Cause.** The fold counted as nearly done when a chunk was shorter than asked for. Chunks that are made of small stored ones
always are. The whole backlog was then folded under the writer's lock, on a thread of the lowest priority.

**Fix.** The fold is nearly done when it has reached the position that the stream had before its last step. Attaching it takes at
most four steps, on a live thread. If those don't do, it goes back to the background.

**Options.** Attaching at once, and letting each live chunk pay for some of the backlog, would end even if the background got no
processor. It would slow the stream for as long, and wasn't built.

**Cost.** A version whose background fold is slower than its stream now waits, where it stopped the stream.

**Test.** Two cases in `BacklogTest`, which failed before the fix. The script showed the bug on the old build in one run of one.
After the fix the fold took 34 s of a server's processor, and no write took over 0.5 s to be read. With two partitions none took
over 0.3 s.

## A fold that is slower than its stream

Such a version never became ready. Now half of each background step must be a gain, and live threads fold the difference, without the writer's lock. That costs the stream about what the version will cost once it is attached.
`SlowFoldTest` has the test. It was not timed on real processes.
