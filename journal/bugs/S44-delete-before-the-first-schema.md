# S44: a delete before the first schema was saved, and had no effect

**Found by** a tester, a model.

**How it showed.** While a first push loaded, a delete of a key with a timestamp got 200, and the key was served after the
activation. A delete also showed the schema of a failed first push for good.

**Cause.** With no shown schema every key column counted as text, so the delete was saved under another spelling than the row. The
fix of W54 made that last through the load and the hold. A read that began with such a state had the same mistake.

**Fix.** A delete is refused until a schema is shown, where it is encoded and where it is sent. A read that was encoded without a
schema asks the servers for their state, and starts again if there is one by then.

**Options.** Spelling the key by the running push's schema: that push may fail, and the next have other types.

**Cost.** Deleting from a dataset that has no schema no longer works. A read of such a dataset takes a second round trip.

**Test.** `UnshownSchemasTest.aDeleteIsRefusedWhileTheKeysTypeIsUnknown` and `aKeyThatWasSpeltWithoutASchemaIsAskedForAgain`,
which failed before.
