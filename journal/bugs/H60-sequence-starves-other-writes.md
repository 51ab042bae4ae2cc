# H60: a sequence beside plain writes got most of them refused

**Found by** a tester, a model: one that tested the core after this release's first fixes.

**How it showed.** At 100 writes a second each, to different keys, and 65 ms a save, 62% were refused as `OVERLOADED`. The
checker's runs showed it too.

**Cause.** W26's fix had two connections take turns at each partition, so a dataset made one change of connection for each round
trip.

**Fix.** They take turns only at a key that both have in flight.

**Options.** Sending a plain write over the sequence's connection would need no turns, but its failure would halt the sequence. So
a key that both write all the time still got one turn for each round trip, until [H71](H71-one-shared-key-starves-the-dataset.md).

**Cost.** An entry in a map for each key in flight. That was not timed.

**Test.** `WriteSequenceTest.writesOfOtherKeysDoNotTakeTurns`.

**Rerun.** Its script no longer shows it, in one run without its variants.
