# W29: defining an earlier schema again changes nothing

**Found by** a tester, a model: report clients.md.

**How it showed.** Defining A, B and A again succeeded and left B the newest. A reverted `feast apply` then broke reads of
the feature.

**Cause, as reported.** `Admin.defineDataset` calls `addSchema`, which ignores a text that the dataset has.
`Schemas.asNewest` exists for this.

**Open.** No fix has been tried.

**Test.** `AdminAnswersTest.definingAnEarlierSchemaMakesItTheNewest` is expected to fail.
