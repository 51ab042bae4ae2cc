# H695: tokens weren't shortened for writers and embedded readers

**Found by** a tester, a model.

**How it showed.** On 160 partitions their tokens had 446 characters, and a reader's of the servers had 23.

**Cause.** Only a read from the servers told the session of the horizon.

**Fix.** Writes and an embedded reader's own reads do so too.

**Cost.** None.

**Test.** `LargeTokenTest.theTokenOfASessionThatOnlyWritesIsShortenedToo`. Only the script covers the embedded reader.
