# W40: after the upgrade from 0.1.0, keys with a duration read as absent

**Found by** a tester, a model, in the test of the operator's tools.

**How it showed.** A key column is a `long` with the logical type `duration-millis`. After the upgrade its rows read as absent.

**Cause.** 0.1.0 spelled such a key `60000`, and 0.2.0 spells it `PT1M`. The spelling decides the key's hash and partition.

**Fix.** The spelling is a property of the dataset, `counts_durations`. A state of control format 1 has it on each dataset whose
schemas mention a duration, wherever that state comes from. The record that ends format 1 keeps it, unless 0.2.0 wrote that. Such a key
can be given in either spelling.

**What can't be mended.** In a cluster that 0.2.0 has taken to format 2, a dataset may have keys of both spellings, in different
partitions. Falling back to the old spelling would need to know whether the new one was ever deleted. But 0.2.0 takes that for the delete
of an absent key, which its next checkpoint drops and the trim then erases. On the real releases, two checkpoints after such a delete,
no base or checkpoint had a trace of it, and all had the old row. So a row that must show and one that must not are stored alike, and
no rule can be right for both. The dataset keeps the spelling of 0.2.0, so that nothing changes which that release showed.

An export to Avro failed on the old keys. It now has their rows, and a push of it brings them back, as that run showed too.

**Options.** Reading both spellings is no cure for merges. Taking the logical type out of the schema would change the fingerprint
that stream records bear.

**Wrong guess.** The first fix expected that record to bear format 3, but a controller goes through format 2. The tester's script
passed, since it read before the format had changed. Only its export, which it doesn't judge, showed the mark gone.

**Cost.** Clients of 0.2.0 don't know the property, so one that goes from 0.1.0 to this release must not use them on such a dataset.

**Test.** `ReleasedKeysTest`, whose first form was expected to fail before the fix, and
`IdentityTest.aDatasetOfFormatOneKeepsTheSpellingOfItsDurations`.
A copy of another that waits for the format to change, and judges the export too, passes.

For what is left, `ReleasedKeysTest.itsRowsFromTheFirstReleaseAreStillFound` is expected to fail. The
export's case there fails without its fix.

## The refusal

No rule can be right for both rows, but a read need not guess. The record that starts format 4, in a log that began in format 1, lists the pushes of each
dataset whose key has a duration in the spelling of 0.2.0. While one of those, or the stream alone, lies beneath a version, servers fail a read that would say "absent".
That reaches clients of 0.3.0 and embedded readers too. A restore of a `.backup` looks at each key, and marks its push if one has the old spelling.

**Options.** The mark of [W96](W96-push-across-the-upgrade.md) would have needed no new field, but it travels with an export to Avro, which is the cure here.
Refusing the restore of such a backup would leave no way to its rows once the cluster is gone.

**Cost.** The state doesn't say when a dataset was created, so later datasets of such a cluster are in doubt too, until their next push.

**Test.** `ReleasedKeysTest.soItsVersionsAreInDoubtUntilTheNextPush` replaces the expected failure, which asked for the old spelling.
`FeedTest.noKeyIsCalledAbsentWhileItMayHaveAnotherSpelling` has the server's part, and `BackupIT` the restore and the way on.
