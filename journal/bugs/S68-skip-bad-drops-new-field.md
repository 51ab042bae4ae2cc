# S68: `--skip-bad` dropped every message with a new field

**Found by** a tester, a model, acting as a user.

**How it showed.** A producer added a field. `ingest` stopped and advised `--skip-bad`, which then dropped all such messages, with exit status 0.

**Cause.** A name that no schema has counted as a fault of the message. So did bytes after the last field of an Avro value, and a new enum symbol.

**Fix.** After a failure the row is compared with the newest schema at every depth. If it has unknown fields the feed stops, with or without `--skip-bad`, and names them.
`--ignore-unknown` decodes the row without them. A feed that stops now first saves the messages before the bad one, and reports the offsets of its next run.

| Option | Why not |
|---|---|
| Go by the codec's error alone | It names only the first fault, and for a union only that no branch fits |
| Skip a message that is bad also without its unknown fields | A renamed field looks just like that: one name is unknown, and one is missing |
| Add the field to the schema | One JSON value doesn't give its type, and a schema can't be taken back |
| Report the last commit, and save nothing more | Simpler, but the good messages of the batch would wait for the bad one, and a batch of 0.3.0 could not be finished before a refusal ([S54](S54-replays-that-pass-unseen.md)) |

**A wrong guess.** At first `--ignore-unknown` also dropped the bytes after an Avro value's last field. A tester, a model, sent values with a schema registry's prefix, whose zeros read as nulls, and
all rows were overwritten (W150). Left-over bytes are the only sign of a wrong schema, so they now always stop the feed.

**Cost.** Garbage that is a JSON object with unknown names needs both options to be skipped. Messages that fit pay nothing.

**Limits.** A plain Avro value with a field inserted in the middle is, byte for byte, a damaged one. `tarn write` and Spark skip nothing, so they never had this fault.

**Test.** `ScreenTest.skipsNoMessageForANewField` and `skipsNoAvroValueForFieldsAfterThoseOfItsSchema`, and `TopicFeedTest.aFeedThatStopsAtAMessageHasSavedThoseBeforeItAndNoLaterOneOfItsPartition`.

**Rerun.** Its script no longer shows it, in one run.
