# H16: a grown row's small fields can't be read

**Found by** a tester, a model.

**How it showed.** Once appends to a nullable list had taken a row past 64 MiB, a get of one small field was refused. By the
code, gets of a row of 56 MB may also end servers, but that script passed in its last run.

**Cause.** `FieldChanges.only` left a nullable field whole if it was the row's first change, and any record or other union too.
Merging a row holds several copies of it on the heap, and nothing limited how many reads did so at once.

**Fix.** A projection of a row of over 16 MiB puts its type's smallest value in the place of every other field's change. A row of
over 2 MiB is merged only in the lane of large reads, which has one turn for each 768 MiB of heap, for all datasets together. A
row of over an eighth of the heap is refused as `TOO_LARGE`.

**Cost.** On a heap under 1.5 GiB large reads run one at a time. It was not timed.

**Test.** `GrownRowsTest.theSmallFieldsOfARowThatNoReplyHoldsCanBeRead`, which was expected to fail before, and
`AsideReadsTest.largeReadsOfAllDatasetsTakeTurnsOnASmallHeap`. Neither script shows the bug.
