# W40: after the upgrade from 0.1.0, keys with a duration read as absent (open)

**Found by** a tester, a model, in the test of the operator's tools.

**How it shows.** A key column is a `long` with the logical type `duration-millis`. After the upgrade its rows read as absent.

**Cause.** 0.1.0 spelled such a key `60000`, and 0.2.0 spells it `PT1M`. The spelling decides the key's hash and partition.

**No fix has been built.** Going back to the count would hide what 0.2.0 has stored. Reading both spellings is no cure for merges,
since the two lie in different partitions and have no common order. The spelling has to be a property of the dataset: the count
for one of 0.1.0 that no client of 0.2.0 has written to. The control state doesn't record that yet, and clients of 0.2.0 would have
to be kept from such a dataset. One that has both spellings needs a new push.

**Test.** `ReleasedKeysTest` is expected to fail.
