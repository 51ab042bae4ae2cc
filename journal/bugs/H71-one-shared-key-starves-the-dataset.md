# H71: one key that a sequence and plain writes shared got the client's other writes refused

**Found by** a tester, a model.

**How it showed.** At 250 ms a save, with one key written five times a second each way, a third of the writes of unrelated keys
were refused as `OVERLOADED`.

**Cause.** A batch waited for its turn at the head of the dataset's queue, so the waits added up for all. The fix of H60 had only
made them rarer.

**First fix.** `KeyTurns` lets a batch wait for those alone that share a key or its sequence. One whose turn comes after 10 s is refused
by itself. In the script no write of another key failed any more, against 1,000 of 3,000 before. But about 100 of the shared key's own
300 did, since it still got one turn for each round trip.

**Second fix.** A batch that meets a sequence's writes at a key follows them on that connection, as a guest. It stops at its first
failure, so it keeps every way's promises.

| Rule | Why |
|---|---|
| The whole batch goes along | Its other keys would stay on the plain connection, and the sequence's next batch would wait for them |
| Of two sequences the older carries, and the younger stays with it | Without that, two sequences of 500 writes a second over 1,000 keys still fell behind |
| A guest waits until the sequence has let go of the write before it | `WindowOrder` may be holding that back |
| A guest doesn't pass through its host's `WindowOrder` | A missed window stops only its own sequence |
| A window counts as begun only if that was known when its write was sent | A later answer may now be from another connection |
| A connection that has failed takes no new guest, and a closed one ends after its last | `close` neither fails another's write nor waits for it |

**Options.** A sequence can't use the plain connection, which goes on after a failure. Moving all of a dataset's writes at the first
meeting is simpler, but ties unrelated keys to the sequence. A second queue would still make one turn a round trip.

**Cost.** If the log fails one write on a shared connection, those behind it fail too, whoever made them, and its sequences halt. Not timed.

**Test.** `WriteSequenceTest.aKeyTakesMoreTurnsThanThereAreRoundTrips` and `SharedConnectionTest`, which fail without guests. That also checks
order and holes under random failures, windows and closes.

**Rerun.** The tester's script is lost. In a new one on a local cluster, two sequences and plain writes share a key for 18,000 batches.
15,907 failed before and none after, in one run each, and every key ended with its last value.
With the log frozen for 22 s under such writes, all of 9,000 ended, no key was out of order, and no sequence left a hole.

**What remains.** That cost is open. Sending a failed guest again on the plain connection is safe only if it is known to be unsaved, and if nothing of its key has gone since. That was not built.
It would not be enough: a guest that was already sent has an unknown outcome, and sending it again could count it twice, or put it on top of another writer's newer value. Only an id on every guest would prevent that, and ids make a dataset keep its stream longer and delay purges.
The other way, not sending a guest until the writes before it are saved, is the first fix, which refused a third of a busy key's writes.
`SharedConnectionTest.aSequencesFailureFailsNoOthersWrite` is expected to fail.

Short sequences also formed convoys, which is [H550](H550-convoys-of-short-sequences.md).
