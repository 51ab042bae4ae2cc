# S881: a late tombstone deleted the row of a feed whose topic had the same name

**Found by** a tester, a model, who tried to break an earlier fix before its release.

**How it showed.** Two Kafka clusters each had a topic `members`, and both fed one ordered dataset.

**Cause.** The fix of S612 told feeds apart by their topics' names.

**Fix.** It compares their recorded sources, which name the cluster and the topic's id.

**Cost.** An earlier group that only 0.4.0 has run counts as another writer.

**Test.** `MisreadMessagesTest.amongOtherWritersATombstoneGoesByItsTimestampOnlyIfTheUserVouchesForThat`.
