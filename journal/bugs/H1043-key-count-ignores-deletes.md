# H1043: a sound push was refused over patches that add and delete keys

A model found it by reading the code, and a test then showed it. No release has it.

**How it showed.** 200 pushed keys and four pairs of patches that added and deleted 200 more counted as about 1,129, so a push of 210 needed a confirmation.

**Cause.** The estimate that fixed W653 left out deletes.

**Fix.** A patch's manifest counts them, and the lower limit goes by the estimate without them. It is never below the full push's own count.

**Test.** `GuardsOverPatchesTest.norDoKeysThatOnePatchAddsAndTheNextDeletes`, which failed before.

**Cost.** Deletes of absent keys lower that limit too. `TaskResult` has another component.
