# H71: one key that a sequence and plain writes shared got the client's other writes refused

**Found by** a tester, a model: report core3-one-shared-key-starves-the-dataset.md.

**How it showed.** At 250 ms a save, with one key written five times a second each way, a third of the writes of unrelated keys
were refused as `OVERLOADED`.

**Cause.** A batch waited for its turn at the head of the dataset's queue, so the waits added up for all. The fix of H60 had only
made them rarer.

**Fix.** `KeyTurns` lets a batch wait for those alone that share a key or its sequence. One whose turn comes after 10 s is refused
by itself.

**Options.** Sending a plain write over the sequence's connection ties their failures together, and does nothing for two
sequences. A second queue for contended batches would still make one turn a round trip across all keys.

**Cost.** A key that both write all the time still gets one turn for each round trip, since nothing else orders two connections.
Not timed.

**Test.** `WriteSequenceTest.aKeyWhoseTurnsPileUpKeepsItsOrderAndHoldsUpNoOther`, which failed before.

**Partly fixed.** In the script no write of another key fails any more, against 1,000 of 3,000 before. It still exits with 1, since
about 100 of the shared key's own 300 are refused. Ending that needs plain writes to ride on the sequence's connection, and with it a
close that waits for them and a rule for their failures. That was designed and not built.
`WriteSequenceTest.aKeyTakesMoreTurnsThanThereAreRoundTrips` is expected to fail.
