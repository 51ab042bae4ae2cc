# S977: a message's raw key was read as base64

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** In a dataset whose key column has bytes, updates went to other rows and tombstones missed theirs.

**Cause.** The text of such a key is base64, and much raw text is valid base64 too.

**Fix.** The feed learns which is meant from values that have the key column, and otherwise asks for `--keys text` or the new `--keys bytes`.

**Cost.** A topic with keys in base64 and values without the key column needs `--keys text`.

**Test.** `MisreadMessagesTest.theKeyOfAColumnOfBytesIsRawOrBase64OnceThatIsSaidOrShown`, which failed before the fix.
