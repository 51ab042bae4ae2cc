# A disk must prove that it is whole

## Problem

The [first guard](stale-disks.md) took a disk for whole unless something spoke against it, and had been tested with one log
node a region and without real power loss. Release 0.1.0 lost saved writes in four ways:

| Fault | Why it spread |
|---|---|
| Power loss, with a node that doesn't vote | Kafka doesn't sync such a node's metadata, and takes one fetch for the present. The node set newer topics aside, and the guard erased them: all three copies of 1,000 records |
| A lost folder or oldest segment, or a flipped bit in the note of where a log starts | The guard vouched for the disk. It led, and the others truncated or trimmed to match |
| A rollback while the one witness was away or empty | The log went on after 15 s without 37,000 writes, and the witness truncated them when it returned |
| A flipped bit in a segment or an index | Nothing looked. Readers retried one copy for ever, and a push's cut moved |

## Choices

**An inventory in the stamp.** The stamp was already rewritten five times a second under a checksum, so listing each copy's
saved range there costs no further `fsync`. Kafka's three offset checkpoints are now written from it.

**Repairing one copy.** Kafka can be told that a broker has lost everything or nothing.

| Option | Why not |
|---|---|
| Erase the disk | A terabyte for one bit, and it needs both other regions |
| Register as unclean, and keep the good copies | Two nodes, each damaged in another partition, wait for each other |
| Wait until Kafka stops counting on the copy | That takes two other copies in sync, so it never ends while a region is down |
| **Make the copy as good as Kafka believes, before the broker starts** | Chosen |

Saved batches are the same bytes on every copy, so wrong bytes are patched in place, even under a running broker. A copy
that has lost its end can't be patched, since nobody knows how much more it had acknowledged. It takes the whole log of
another node that Kafka counts on, unsaved tail included. The first design rejected copying because choosing the best
copy is unsound. Here nothing is chosen: any copy that Kafka counts on will do.

**Refusing to truncate.** Kafka logs a warning just before it truncates saved records, and a log filter that throws there
does stop it. But that rests on a message's text and a log level, and Kafka's own mark can fall when a leader changes.
The broker keeps its log manager in a Scala variable, so a subclass can put in its own. The compiler checks that, and
`RefusalIT` checks that it is still called.

**Trims.** A follower moves its start inside the fetcher, where nothing can be overridden. At first the leader's start was proven
instead. That left a hole: for 10 s after a trim, Kafka's renamed file excused the loss of the next segment too. Now the start may move, and
only the destruction is guarded. The inventory's start follows the control state, the eraser follows the inventory, and the job that
deletes segments is replaced through the log manager's scheduler. That covers leaders and strangers as well.

**The last moment.** The inventory is 0.2 s behind the appends, and a follower learns a fetch late what is saved. So a leader could lose its
last records unseen, and have its followers drop them. Syncing the stamp with each append would double the cost of a save, and a rollback would
take the stamp along. Instead a starting holder takes whatever another holder has beyond its own end. That is safe for a whole disk, because
any holder's log may lead. Where the two have parted, the later epoch wins. [stale-disks.md](stale-disks.md) shows that rule to be unsound for
choosing among all copies; between two holders it can choose wrongly only if the winner was rolled back to just before it dropped a tail
of its own, within 0.4 s of a crash of both.

**Replicas that never had a lost record** answer without it until they hear from one that had it. Asking all peers before each new epoch would
stall every failover for a silent region's timeout, and would still miss a holder that is cut off. It isn't built, since the log
loses a record only on an operator's word, on an existing Kafka, or when no server that answers has it, and then there is nobody to ask.

**Servers as witnesses.** Two disks can't tell a rollback with its witness away from the loss of a region. Servers can, and
the control log's offset dates a disk to about a second. A voter that goes on in doubt skips 1,000 to 2,000 epochs. Otherwise its
quorum could write other records under the offsets and epochs that the witness holds. That also cured the override of a
node that had last led the quorum.

**Reading below Kafka's consumer.** The consumer can't be sent to another copy, hides the markers of transactions, and
unpacks a record of any size. Moving it to another rack would have cured only the first. It also can't see a batch whose
offset is wrong, which the checksum doesn't cover. The reader now uses the consumer's network client, metadata and fetch
sessions, and decodes batches itself.

**Erasing trimmed records.** Rolling segments by age bounds nothing, because the segment that a trim falls in stays until
the next trim. Its head is overwritten with empty batches of the same sizes.

The rejected options were argued from Kafka 4.4's source, not built.

## What the model and the tests found

The Spin model has 3.7 million states with three voters and two disk faults, and 47 million with a fourth node that doesn't
vote. It found two losses in this design:

- The servers agreed because another disk at hand had the write, and the rolled-back node then led without it. A node in
  doubt now compares its own copies with the others'.
- A voter that had been rebuilt from nothing counted as a witness of ticks that it had never heard. It now takes over what
  the others have witnessed.

Flipping each bit of a fetch found that a cursor's first batch could shift to exactly its position, and pass. Flipping bits
in a copy's files found a wrong epoch at the end of a segment being taken for the truth.

## Wrong guesses

- Lowering Kafka's connection limit was expected to close idle connections at once. Each network thread closes one when it
  wakes, so 2,448 idle connections took 147 s to get through. Waking the threads made that 6 s.
- A voter with the shortest election timeout was expected to become the leader. In six elections it never did.

## Under power loss

[The manual](figures-0.2.0.md#power-loss) has the run on separate machines.

An earlier run, on one machine with ext4 loop devices that were shut down unflushed, lost none of 17.1 million acknowledged writes in 200
losses. But its saves once stalled for five minutes, at a load average of 250. The nodes' logs are gone, and the list of faults suggests that
nothing was stuck. In those minutes no 22 s passed without the loss of a voter, and a starting node waits for every voter or for 15 s. The one
recovery that got through took 30 s at that load. On separate machines saves never stopped for more than 22 s.
