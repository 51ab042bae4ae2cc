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

Damage at the cut is dropped through Kafka's own open file, on the thread that appends to it. Damage in saved records before the cut is patched from another copy. That can fail, as when the
damage is in the few records between the known saved end and the cut. The node then used to end, which took its other partitions away.

Now only that copy stops following, before Kafka has changed anything. Once Kafka no longer counts on it, two others have all saved records. It then drops its records from the damage on, and fetches them again.
If Kafka still counts on it after 15 s, as when the third region is away, the node [starts again in place](H1181-full-disk-ends-a-log-node.md), and that start replaces the copy.

**Cost.** A truncation reads its segment up to the cut, with checksums. Kafka reads the same batches' headers just afterwards. The time was not measured.

**Tests.** `DamagedTailIT` zeroes the unsaved batch of a leader that is then deposed, and failed in 4 runs of 4 before. Its second case zeroes saved batches before that too. `InspectorTest` has the wrong length.

`DamagedTailIT.damageThatNoCopyCanPatchDoesNotEndIt` failed while the node ended. No test has the start after 15 s.
