# W32: a listener's copy kept expired rows

**Found by** a tester, a model.

**How it showed.** The copy had all 11 rows, and the reader none.

**Cause.** Expiry is no entry in the stream.

**Fix.** `Expiries` follows each stream store one time to live behind, and the listener gets the keys whose writes have expired,
as they now read.

**Options.** A timer for each key takes memory for each key. Refusing listeners would break programs.

**Cost.** The stream is read twice, and its expired part once more at each swap.

**Test.** `EmbeddedIT.aListenerHearsOfValuesThatExpire`.

**Later.** The simulation had excused a listener of a dataset with a time to live. Without that excuse, seed 551 of
`EmbeddedTest` failed: writes that a fast clock had stamped held up the news of all later ones. `Expiries` now sets those aside,
on the heap, until they are due (`aClockThatWasAheadHoldsUpNoNewsOfExpiry`).

**Rerun.** Its script no longer shows it, in one run without its variants.
