# W79: tarn write saved a half-copied folder

**Found by** a tester, a model.

**How it showed.** A CSV part was cut within its last cell, and its key read 123 for 123456. A missing part passed too. `tarn push` refused both.

**Cause.** Only the push asked for the checks of shards.

**Fix.** `write` makes them before it connects, and takes `--confirm` as a push does.

**Options.** A file that is named by itself is checked only for its end. `write` takes one path, so a loop over a job's parts must keep working.

**Cost.** A folder whose numbers have a hole, or start late, now needs `--confirm`.

**Test.** `UsageTest.writeRefusesPartsThatAreCutShortOrMissingBeforeItConnects`, which failed before.

**Rerun.** Its script no longer shows it, in one run without its control.
