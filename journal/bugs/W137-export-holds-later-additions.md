# W137: additions that were saved during an export counted twice after a restore

**Problem.** A restore into a streamed dataset took a cut from just before the export. Each partition is read a little later, so the rows held additions from past that cut, and
the stream applied them again. The manual only advised stopping the writers.

**Options.**

- Refuse every restore with an addition near it. A dataset of counters could then never be restored while it is written.
- Store `RowPage.position`. A server notes that before it takes its snapshot on another thread, so the rows may be further on.

**Fix.** The server also reports its snapshot's own position, and a `.backup` or Avro export stores it for each partition. A push into the same dataset raises its cut to those
offsets, or takes them in place of a time before the export's end. An export that lacks them, or whose offsets are of another stream, is refused if the stream has an addition between the cut and the export's
end. JSON Lines name no end, so any later addition refuses them.

**Cost.** Eight bytes a partition in the header. The refusal reads the stream from the cut on.

**Test.** `BackupIT.anAdditionThatAnExportHasCountsOnceOrThePushIsRefused`.
