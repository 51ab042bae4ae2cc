# S56: the upgrade from 0.1.0 deleted the only copy of a stream

**Found by** a tester, a model.

**How it showed.** Another program had deleted a stream's topic, and the servers of 0.1.0 still served its 100 rows. The dataset had a time to live, and one key had been
deleted and then set. The upgrade deleted every server's store, and a backup then saved 0 rows and exited with 0.

**Cause.** A store that couldn't be rewritten exactly, or had more writes than the heap held, was deleted as it opened. Only [W57](W57-upgraded-replicas-differ.md)'s
later refetch asks the log first. And a replica that had none of its stream refused reads, but answered an export.

**Fix.** Every whole store is rewritten, a large one in several passes. An inexact one reads as it did on 0.1.0, and gets a note, for which the refetch replaces it once the log has shown
that it has the records. A replica without any of its stream answers an export only if it has caught up. A store that was only partly copied is still deleted, as no release could serve it.

**Cost.** An inexact store is rewritten before it is fetched again. A large one is read once more for each half of the writes that the heap holds; that was not timed.

**Test.** `ReleasedFormatsTest.aStoreThatTookAnExpiryForADeleteIsKeptUntilItIsFetchedAgain` used to ask for the deletion. In `RefetchTest`, `norOneThatWasRewrittenInexactly` and
`aReplicaThatHasNoneOfItsStreamYetGivesNoExport` fail without the fix. `Format1UpgradeTest` compares several passes with one.

**Rerun.** The script reads and exports all 100 rows, in one run with all nodes upgraded at once.
