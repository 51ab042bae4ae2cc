# S41: S36 remained in unions and in another letter case

**Found by** a tester, a model: one that tested this release's fixes of the clients and loaders.

**How it showed.** `--skip-bad` dropped rows with a removed field if its record was one of several types, or the producer wrote
`ZIP`.

**Cause.** A union swallowed its branches' refusals, and the name was looked up as it was spelt.

**Fix.** A union's refusal carries the names that its records lack, and those are compared with all names and aliases in lower
case.

**Cost.** None.

**Test.** `ScreenTest.keepsARemovedNestedFieldAndSkipsNoneThatASchemaHad`.

**Rerun.** Its script no longer shows it, in one run without its variants.
