# S70: a push erased a column that only the stream had filled

**Found by** a tester, a model. One team streamed `trust`, and another team's nightly push, which never had it, left it null without asking.

**Cause.** A column counted as served only if the current version's push had it.

**Options.**

- Ask for `--confirm` whenever a push into a streamed dataset lacks a column. A column that was dropped would need it every night, and `--confirm` turns off every other check.
- Ask once. The next night would erase the column again without a word.
- Record the streamed columns in the control state. Each writer would have to decode its puts and announce their columns again after every push.
- Scan the served version. That reads the whole base to find nothing, if the column was dropped.

**Fix.** A push that lacks a column reads the writes that it replaces, from the served push's cut to its own, and is refused if one gives that column something
other than null or its default. If the stretch can't be read, it is refused too. A pushed export used to pass on which columns its push had lacked, though its rows now held the streamed
values. It passes on only those that are empty in all its rows.

**Cost.** A push that lacks a column reads that stretch of the stream; its time was not measured. An update of a nested column counts for all its fields.

**Test.** `PushAndWriteIT.aPushThatWouldEraseAStreamedColumnNeedsConfirming`, a case in `SparkWriteIT`, and `FilledColumnsTest`.
