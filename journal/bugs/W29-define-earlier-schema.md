# W29: defining an earlier schema again changed nothing

**Found by** a tester, a model.

**How it showed.** After A, B and A again, reads still showed B, which broke a reverted `feast apply`.

**Cause.** Adding a text that the dataset has is a repeat.

**Fix.** The last schema goes through `Schemas.asNewest`, as with `tarn dataset schema`.

**Cost.** None.

**Test.** `AdminAnswersTest.definingAnEarlierSchemaMakesItTheNewest`.

**Rerun.** Its script no longer shows it, in one run without its variants.
