# S104: with `--avro`, `--skip-bad` dropped messages with a new enum symbol

**Found by** a tester, a model. 5 of 10 messages were dropped, with exit status 0, though the manual says that this takes `--ignore-unknown` too.

**Cause.** The symbol's index lies past the schema's list, Avro's reader throws, and that counted as damage. It is a rest of [S68](S68-skip-bad-drops-new-field.md).

**Fix.** After a failure the value is walked along its schema. An index past an enum's symbols or a union's branches stops the feed, unless both options are given.

**What failed.** The first fix took an `IndexOutOfBoundsException` for the sign, and the test showed that Avro's reader doesn't throw that here. Avro's own `skip` is no help either: it passes over a negative length.

**Cost.** Garbage that happens to look like such an index needs both options to be skipped.

**Test.** `ScreenTest.skipsAnAvroValueWithANewSymbolOrBranchOnlyWithBothOptions`.
