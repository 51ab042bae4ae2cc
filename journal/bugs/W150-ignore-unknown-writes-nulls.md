# W150: --ignore-unknown overwrote rows with nulls on Avro with a registry's prefix

**Found by** a tester, a model. Its cause, the options and the fix are in [S68](S68-skip-bad-drops-new-field.md), as they are of one kind.
