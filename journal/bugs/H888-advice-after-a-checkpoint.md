# H888: after a checkpoint, the advice of a refused `--as-of now` led to hiding writes

**Found by** a tester, a model, who tried to break the fix of [S610](S610-as-of-now-hides-writes.md).

**Cause.** The refusal advised the input's own time, where no cut can lie any more. The controller then advised a later time.

**Fix.** Both now advise running the job again, and the controller says what a later time would hide.

**Cost.** The push is still refused where a checkpoint has trimmed the stream since its files were written, as Tarn can't tell whether a write came.

**Test.** `OvertakenInputIT` checks the advice after a newer push. No test has the checkpoint.
