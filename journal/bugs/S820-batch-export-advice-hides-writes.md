# S820: the advice for pushing a `--batch` export hid saved writes

A tester (a model) found it, with a script on real processes. The refusal advised the export's time for `--as-of`, though the file has no streamed write.

**Cause.** One message served all exports. A batch was also dated by its version's checkpoint, and not by its rows.

**Fix.** A batch is dated by its push, the refusal advises that time, and a later `--as-of` is refused if it would hide a write.

**Test.** `ExportsIT.aBatchIsPushedAsOfItsOwnTime`.

**Cost.** Such a push reads the end of the stream.

**Limits.** A batch in JSON Lines has no time, so only the advice is corrected. A merge of patches is dated by the full push beneath it, which is early for some of its rows.
