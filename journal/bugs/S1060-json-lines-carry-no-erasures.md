# S1060: JSON Lines brought erased keys into another cluster

The known issues admitted it, and the test below showed it.

**Cause.** The mark of such an export named no dataset, so a cluster without the ledger couldn't know that one was missing.

**Fix.** If the dataset has erasures, the first line's trailing white space spells its id. A load then treats a missing, unreadable or unfitting ledger as it does for Avro. The id proves nothing about the other lines, so a ledger that is at hand is still taken over only when the operator says so.

**Test.** `InheritedErasuresIT.anotherClustersJsonLinesWaitForTheirErasures`.

**Cost.** Such a file needs the saved ledger, or `--confirm=missing-erasures`, in another cluster. Its first line has 66 or 67 more bytes of white space.

**Limits.** A file that was exported before the dataset's first erasure says nothing of later ones, in any format, so another cluster can't know of them. A tool that drops the first line drops the name.
