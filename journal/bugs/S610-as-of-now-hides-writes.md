# S610: `--as-of now` hid saved writes without a word

**Found by** a tester, a model. A push of a dump hid the 200 writes that were saved while the job ran.

**Cause.** Nothing looked at the writes below the cut. The first fix compared them with the time of the newest input file. But that time shows only that the data is no newer.
A job that reads first and writes later, a fresh copy and a pipe from `cat` all passed with a note, and so did the tester's own script.

**Fix.** `HiddenWrites` reads the stream between the served push's cut and the new one. As of `now`, the push stops at every write there that its input isn't seen to have, unless `--confirm=hidden-writes` is given.
`LackedWrites` takes two things as proof: the key's row has the bytes of its last put, or a full push lacks a key that was last deleted. An export of the same dataset has the writes below its ends.
Writes that a server may have ignored, for their id, mark, label or order, prove nothing unless they agree with the key's earlier ones. A patch counts only its own keys.

The files' time still serves for an age or a rewind, which count from the push's start, and for [S885](S885-as-of-now-after-a-newer-push.md). It is moved to the log's clock by a heartbeat.
A time, an age or a cut that the job names is believed. So are `PushJob.begin` and `TarnPush.begin`, which are cuts that the job takes before it reads.

| Option | Why not, or why |
|---|---|
| Date a folder by its oldest file, or a file by its creation | Not built. A copy renews both, and a job can read long before it writes |
| Stop at any hidden write | It refuses a dump that plainly has them all. Spark does this, since its rows are on other machines |
| **Stop unless the rows show the writes** | Chosen |

**Cost.** A correct push as of `now` is refused if it recomputes a streamed key, covers an addition or a `set`, or can't read back to the served push's cut. That read ends at 500,000 records, at a checkpoint and at a restore.
Such a job must give its data's time or a cut, which needs no confirmation. A stream that is never quiet refused `now` already. Sixteen test classes pushed so in their set-up, or could, and now confirm it.
A patch is also refused for writes that an earlier patch has hidden already. The command keeps one entry for each written key, and looks each row up. No path of reads or writes changed.

**Test.** `ChecksIT.andAtThoseThatAFreshFileDoesNotShow` replaces the expected failure, and checks the refusal's words and the way on. `anExportShowsTheAdditionsThatItHasThoughItIsCopiedLater`,
`aPushAsOfNowStopsAtWritesThatItsInputCantHave` and `SparkWriteIT.aPushAsOfNowStopsAtWritesFromAfterTheOnlyFilesThatItRead` have the other cases.
