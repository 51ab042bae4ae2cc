# H17: one Arrow get ended a gateway

**Found by** a tester, a model.

**How it showed.** A get of 15 MB ran the gateway out of heap.

**Cause.** After one small row, each of 100 columns was sized for the whole input.

**Fix.** All guesses together take at most twice the input. Beyond that a buffer doubles.

**Options.** Doubling alone would copy every column of a usual reply several times.

**Cost.** None.

**Test.** `LargeRequestsTest.arrowColumnsTakeMemoryInProportionToTheReply`.

**Rerun.** Its script no longer shows it, in one run without its variants.
