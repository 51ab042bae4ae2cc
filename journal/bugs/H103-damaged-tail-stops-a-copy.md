# H103: a copy whose truncation meets damage stops following

**Found by** a tester, a model, with its checker's `damage` profile. It showed in both runs of that, with two seeds.

**How it showed.** Zeros were written into a running log node's newest segment. When it next had to drop unsaved records, Kafka threw `CorruptRecordException` and marked the partition
as failed. The copy was out of sync for 164 s in one run, and still after 183 s in the other. No saved write was lost.

**Cause.** Kafka reads batch headers to find where to cut. The scrubber mends only saved records, and nothing makes a failed partition follow again until its leader changes.
A restart inspects the files first.

A header with a wrong length would have been worse: Kafka then finds no batch, cuts nothing, and appends behind the wrong bytes.

**Options.**

| Option | Why not, or why |
|---|---|
| End the node at any damage | One bad sector in records that were to be dropped would take all its partitions away until someone starts it |
| Catch Kafka's exception, mend, and follow again | Kafka can also throw after the cut, as it reads the segment again for its producers' sequences. Those would stay half built, and a later retry could be saved twice |
| Cut at the damage, wherever it is | Records below the cut may be saved though this copy doesn't know it yet, and Kafka may still elect it |
| **Read the segment before Kafka truncates it** | Chosen |

Damage at the cut is dropped through Kafka's own open file, on the thread that appends to it. Damage in saved records before the cut is patched from another copy. If that fails, or the
damage is in the few records between the known saved end and the cut, the node ends. Its next start takes that end from another holder.

**Cost.** A truncation reads its segment up to the cut, with checksums. Kafka reads the same batches' headers just afterwards. The time was not measured.

**Tests.** `DamagedTailIT` zeroes the unsaved batch of a leader that is then deposed, and failed in 4 runs of 4 before. Its second case zeroes saved batches before that too. `InspectorTest` has the wrong length.

**Still open.** The node's end loses nothing, and its next start repairs the copy. But it takes the node's other partitions away meanwhile. Replacing one open log under Kafka was not tried.
`DamagedTailIT.damageThatNoCopyCanPatchDoesNotEndIt` is expected to fail.
