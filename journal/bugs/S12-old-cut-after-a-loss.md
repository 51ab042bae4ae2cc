# S12: a cut from before an accepted loss hid later writes

**Found by** a tester, a model.

**How it showed.** A job took `tarn cut`, the log lost its end, and the job's push then hid writes that were saved afterward.

**Cause.** A cut was only offsets, and those stood for other records by then.

**Fix.** A cut's text has the dataset's count of accepted losses, and from control format 3 on the fold refuses a cut with
another count. Padding alone isn't enough: nothing records a cut, and a write may get in before any replica halts.

**Cost.** A job that took its cut before the acceptance has to run again. On such a dataset a client of an earlier release
can't push as of a cut.

**Test.** `AcceptedLossTest.aCutFromBeforeTheLossIsRefused`.
It fails with the fix taken out. In the tester's script the push is now refused.
