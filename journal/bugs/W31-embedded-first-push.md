# W31: embedded readers gave pushed keys as absent

**Found by** a tester, a model.

**How it showed.** For up to 7 s after a first push had returned.

**Cause.** The reader kept serving the version without a push while the new one loaded.

**Fix.** Reads go to the servers while it has no pushed rows and the current version has.

**Options.** Ceasing to serve would also have made it unready, and stopped its listeners.

**Cost.** A fleet's reads reach the servers while a first push loads.

**Test.** `EmbeddedIT.pushedKeysAreNotAbsentWhileAFirstPushLoads`.

**Rerun.** Its script no longer shows it, in one run without its variants.
