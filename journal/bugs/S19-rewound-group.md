# S19: a group that was moved back lost what it replayed

**Found by** a tester, a model.

**How it showed.** A sum stayed at 40 of 100, and a live key was deleted for good.

**Cause.** Ids came from the offset alone, so a replay within ten minutes was all repeats, but for lone tombstones, which had no
id.

**Fix.** Ids start with a random pass, which the note keeps and which is drawn anew wherever an offset has no note. Under `--id`
the rows keep their own ids, so tombstones get one without the pass. A batch that an earlier release left unfinished is sent under
its old ids.

**Options.** A counted pass needs somewhere to count, and Kafka's tools erase the note.

**Cost.** None.

**Test.** `IngestPositionIT.messagesThatTheGroupIsMovedBackToCountAgain`;
`TopicFeedTest.finishesAnEarlierReleasesBatchUnderItsIdsAndRewritesItsNote` for the upgrade.

**Rerun.** Its script no longer shows it, in one run without its variants.
