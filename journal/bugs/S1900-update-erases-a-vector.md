# S1900: an update in PostgreSQL erased the row's vector

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** After an update of another column, `ingest --unwrap debezium` saved null in place of 768 numbers.

**Cause.** PostgreSQL leaves out a large value that an update doesn't touch. For many types Debezium then sends null, and no placeholder.

**Fix.** The feed stops at an update from PostgreSQL without a full old row. A changed primary key comes as an insert that never has one, so it stops at a null in a type that may be large, unless `full-identity` is confirmed. A placeholder in a column that the dataset lacks no longer stops it. See [the decision](../what-a-change-event-proves.md).

**Cost.** Every table that is updated needs `REPLICA IDENTITY FULL`, which makes PostgreSQL's log larger.

**Test.** `ChangeEventsTest`, and with the real connector `DebeziumIT.anUpdateWithoutItsOldRowStopsTheFeedUntilTheAdviceIsFollowed` and `soDoesAChangedKeyWhoseVectorWasLeftOut`.

**On real processes.** It showed on release 0.6.0. After the fix its script no longer showed it, and the control passed.
