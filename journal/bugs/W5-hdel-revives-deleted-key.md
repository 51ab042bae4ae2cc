# W5: HDEL brings a deleted key back

**Found by** a tester, a model: report clients.md.

**How it showed.** `HDEL` on one connection, just after another's `DEL`, left a record of defaults for good. On a row that
still lacks a required field, `HDEL` wrote nothing, and the field came back.

**Cause, as reported.** `RedisWrites.clearFields` decides by a read. It believes a stale "present" and sends a `set`, which
starts a record; and it takes an unfinished row for an absent one. The log's order should decide.

**Open.** No fix has been tried. Waiting for a current read on "present" too would close the shown case, but not a `DEL` between
the read and the `set`. The whole fix is a `set` that counts only on a row that exists. A delta doesn't know its pushed row, so
such a change must stay conditional there until a put or another change has started the row. Old servers and embedded readers
would take it for a plain `set`, so it needs a record format that they refuse.

**Test.** `RedisAnswersTest.clearingAFieldLeavesADeletedKeyDeleted` is expected to fail. The unfinished row has no test: the
gateway's stand-in for the cluster keeps only whole rows.
