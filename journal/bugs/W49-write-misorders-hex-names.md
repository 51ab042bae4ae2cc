# W49: tarn write misordered files named in hex

**Found by** a tester, a model: one that tested this release's first fixes of the clients and loaders.

**How it showed.** Of 20 files whose names sort by time, 14 keys ended with an older file's value.

**Cause.** W37's fix read every run of digits as a number, so `000a` came before `0009`.

**Fix.** A folder whose names have one length, and differ in letters too, is sorted as text.

**Options.** Numbers only in `name=value` folders would misorder `part-9` and `part-10`. A pattern for UUIDs would miss short
counters in hex.

**Cost.** None.

**Test.** `WholeInputTest.listsNamesInHexAsText`.

**Rerun.** Its script no longer shows it, in one run without its variants.
