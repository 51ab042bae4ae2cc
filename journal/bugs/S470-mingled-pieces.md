# S470: a restore gave the pieces of a large key to another key

**Problem.** A backup splits a key's streamed changes into pieces of about 1 MiB, and an export writes four partitions into its file at once. A restore took each piece that continues a key for part of
whichever key had begun last. So one key lost items, and another gained them, without any error. It took a key with over 1 MiB of changes that expire, are ordered, or exceed a row. No release had it, since 0.3.0 sent each piece through the stream under its own key.

**Found by** reading the export's code, while making restores parallel. The tests of large keys all had one partition.

**Options.** The export could write each key's pieces together, but backups of 0.3.0 would still have them mingled. **Chosen:** the restore keeps the last key of each recent partition open (`WholeKeys`), and refuses a piece that fits none.

**Tests.** `BackupIT.largeKeysOfSeveralPartitionsKeepTheirOwnPieces` and `WholeKeysTest`. Only the second was run without the fix, and it failed.
