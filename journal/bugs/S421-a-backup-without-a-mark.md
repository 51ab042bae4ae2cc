# S421: a restore lost messages if the backup had no mark of their source

**Cause.** Such a source went on where its present round had begun, which could be after the backup: after an `ingest` of 0.3.0, a replay, or a moved offset. No release had it.

**Fix.** The restored feed names the backup's epoch and rounds. Only a round from before the backup gives the start, or one that a newer feed began at offset 0. Otherwise `ingest` asks for `--replay-from`.
`tarn restore` also says when it took no feed back.

**Test.** `RestoredFeedTest`.
