# W524: a backup during a restore paired the served rows with the marks of the older backup

**Found by** an independent tester (a model). No release had it.

**Cause.** A restore sets the feeds' marks back before it swaps the rows. Until it ends, the marks fit no served version. Three things still trusted them, and each could count messages twice.

| What trusted them | What it does now |
|---|---|
| A backup | It gets no marks while a feed waits, or once its version is retired. Its restore then needs `--leave-feeds` |
| `tarn restore --leave-feeds`, which woke the feeds | It is refused until the first restore is finished, or the feeds are forgotten |
| `tarn write --feed` with another input, whose new epoch ended the wait | It is refused as the same input is. Only `--replay-from` still ends the wait, since it says where to go on |

**Test.** `BackupIT.feedsThatAFailedRestoreSetBackCountNothingTwice`. It has not been run without the fix.
