# W5: HDEL brings a deleted key back

**Found by** a tester, a model.

**How it showed.** `HDEL` on one connection, just after another's `DEL`, left a record of defaults for good. On a row that
still lacks a required field, `HDEL` wrote nothing, and the field came back.

**Cause.** `RedisWrites.clearFields` decided by a read. It believed a stale "present" and sent a `set`, which starts a record; and
it took an unfinished row for an absent one.

**Fix.** `HDEL` always writes a `set` that counts only if the key has a row, whole or not, at its place in the log. Each version's
fold decides that, and looks the key up in its base if the stream doesn't tell. The read is left only for the reply's count.

Such a record is in stream format 3, which writers use only in control format 3. A server refuses a chunk that has one to a
caller of an earlier release, which would take it for a plain `set`.

Compaction could drop the `set` that had started the row, for a later one of the same fields. That matters only if the cleared
field's default isn't null, so only then does the record end the run within which sets replace each other.

**Options.** Waiting for a current read would not close a `DEL` between the read and the `set`. Keeping the condition in the delta
until a read proved needless, since deltas are folded only once the base is whole.

**Cost.** `HDEL` is refused until all servers are upgraded, and writes a record for an absent key too. An embedded reader of 0.2.0
stops before the first such record, with a growing lag. Its count could be that of a stale read until [release 0.4.0](O18-admitted-limits.md).

**A row that is too large to read** made that read, and so the command, fail with `TOO_LARGE`. Its fields are now counted one by
one, and one that is itself too large has a value. `RedisAnswersTest.theFieldsOfARowThatIsTooLargeToReadCanBeCleared` shows it.

**Test.** `RedisAnswersTest.clearingAFieldLeavesADeletedKeyDeleted`, which was expected to fail before; `ConditionalSetsTest`, which fails
with the condition or the end of the run taken out; and
such sets among `StreamModelTest`'s writes. Neither of the tester's scripts shows it any more.
