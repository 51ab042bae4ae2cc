# W68: tarn write misordered files named by UUIDs, if their lengths differed

**Found by** a model that read the fix of [W49](W49-write-misorders-hex-names.md).

**How it showed.** With one file compressed, or one other file beside them, `000a…` came before `0009…` again. And `part-9.jsonl` came after
`part-10.json`, as the two have one length.

**Cause.** Codes were told from numbers by the lengths of whole names.

**Fix.** Extensions don't count for the length, and digits within a UUID, a ULID or a long run of hex are never a number.

**Cost.** None.

**Test.** `WholeInputTest.listsCodesAsTextAndNumbersByValue`. There is no script.
