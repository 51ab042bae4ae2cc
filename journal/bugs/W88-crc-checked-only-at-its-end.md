# W88: a part with wrong bytes was loaded beside its checksums

**Found by** a tester, a model, as a lead: Parquet without page checksums went live with a block of zeros.

**Cause.** Of a Hadoop `.crc` file only the last checksum was compared, to find a part that was cut short.

**Fix.** All are compared when the files are opened, several files at a time.

**Options.** Doing it while listing would read each file two or three times, and its siblings too.

**Cost.** Parts that have a `.crc` file are read once more. Not timed.

**Test.** `UnfinishedFolderTest.checksumsShowWrongBytesBeforeTheLastBlock`, which failed before.
