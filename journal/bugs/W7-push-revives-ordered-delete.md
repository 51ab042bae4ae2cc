# W7: a push revives a deleted key with an older put (open)

**Found by** a tester, a model: report leads.md.

**How it shows.** With `--order-by`, a key is deleted at 100, and a late put from 50 is ignored. A push whose cut lies between the two,
and which lacks the key, makes that put count. A session reads the key as absent, and then as the older row.

**Cause.** A version knows its base and the stream from its cut on. The delete is in neither.

**No fix has been built.** These were only thought through:

- The delete can't be looked up below the cut, since a rebuilt replica has only the trimmed log.
- A leader could append the delete again when it ignores a put. That races with a put of the same order, and with the push.
- Ignoring writes older than a push's as-of time covers no push as of a cut, and takes the order column for a time.
- What should work is a layer of deletes over each push of an ordered dataset. `CheckpointRows` can write it from the served version,
  as of the push's cut, for the keys that the push lacks. But the control state must then tie two batch logs to one push and activate
  them together, and the layer needs a rule by which deletes are finally forgotten.

**Test.** A case in `MergedRowsTest`, which is expected to fail. `push_revives_ordered_delete.py` was not run again.
