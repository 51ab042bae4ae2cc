# W653: the check of a push's key count ignored patches

A tester, which was a model, found it on release 0.4.0.

**How it showed.** A version had 2,000 keys, 1,800 of them from a patch. A push of all 2,000 was refused, and one of 120 went live unconfirmed.

**Cause.** The check compared with the full push's keys alone.

**Fix.** Each push brings a HyperLogLog of its keys, of 128 bytes. `KeyCounts` takes from those how many keys the patches add. The sum of the patches' rows would have refused sound pushes, since most patches only replace rows. Patches that stay on top needn't be in the push.

The estimate's standard error is about a tenth, and it is exact if the patches add no key. A patch's deletes don't lower it, and a patch of 0.4.0 has no sketch, so it adds nothing.

**Test.** `GuardsOverPatchesTest.aPushIsComparedWithTheKeysThatPatchesHaveBrought` and `patchesThatOnlyReplaceRowsHoldUpNoPush`.

**Cost.** One more hash of each pushed key, and 128 bytes of state for each kept push. `TaskResult` has another component.
