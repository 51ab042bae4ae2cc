# H1151: in a slow region, reads timed out for want of a new schema

**Found by** a tester, a model. Release 0.4.0 has it too.

**How it showed.** One region's links took 900 ms each way, and another region added fields. Reads in the slow region got their rows abroad in 2 s, and then failed at 10 s: 23 of 110 in one run.

**Cause.** The read waited until the client's poll brought the schema. The client's own region was 5 to 14 s behind, and a poll abroad timed out after 1.5 s.

**Fix.** While a read waits for a schema, `OtherRegions` also takes the control state from one server of each other region, with a timeout of 6 s. It moves to the next server after a failure or a stale answer.

**Options.** A longer timeout for every poll would make each client slower to leave a silent source.

**Cost.** One call to each other region at a time, and only once a read has waited for up to 100 ms.

**Test.** `UnshownSchemasTest.aSchemaThatOurRegionLacksIsFetchedOverASlowLink` failed before, with the tester's message.

**Rerun.** The tester's script failed none of the 102 reads of the changed dataset, and the longest took 3.9 s. Its control dataset failed none.
