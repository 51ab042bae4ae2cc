# S891: a patch stored a purged key again

A tester (a model) found it while trying to break the fixes of erasures. It took a purge by a rewrite, and then the dataset's first streamed write.

**Cause.** The fix of W670 had a patch wait for a trim of the stream, which that purge had not needed.

**Fix.** A patch always leaves out what has been purged.

**Test.** `ErasuresTest.aPatchOmitsAPurgedKeyAfterTheFirstStreamedWrite`.

**Cost.** None.
