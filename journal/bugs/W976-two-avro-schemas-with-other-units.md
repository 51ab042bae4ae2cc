# W976: two `--avro` schemas changed a scale or a unit

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** With a decimal's scale of 2 and of 4, 19.99 was saved as 0.1999. A time in milliseconds was read as microseconds.

**Cause.** `AvroValues` compared the two readings as JSON, which has raw numbers.

**Fix.** It also compares the logical type and the scale of each value, so the feed stops at a message that the schemas read differently.

**Cost.** A message that fits two schemas is walked twice more.

**Test.** `MisreadMessagesTest.twoSchemasThatDifferOnlyInAUnitOrScaleReadAValueDifferently`, which failed before the fix.
