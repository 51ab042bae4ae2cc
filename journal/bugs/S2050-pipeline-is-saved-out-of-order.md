# S2050: a Redis pipeline's writes were saved out of order

**Found by** a tester, a model, while trying to break the fix of [S1892](S1892-closed-pipeline-undoes-newer-writes.md), which caused it. No release has it. The script is `journal/trials/bugs/S2050_pipeline_is_saved_out_of_order.py`.

**How it showed.** Two callers of one gateway shared a key. A pipeline that set each row to "old" and then to "new" left some as "old", with every reply OK.

**Cause.** I took a pipeline's turn for one batch, but each command is its own. A batch that was held back was submitted again later, and its caller's next ones passed it.

**Fix.** Each caller has one line in `CallerOrder`, and nothing is submitted again. The same wrong guess had each batch scan all recent ones, so the recent keys are now in a map.

**Cost.** A gateway keeps the keys of its last second of writes, and at most 100,000.

**Test.** `CallerOrderTest.itsCallersLaterWritesStayBehindIt`.

**Rerun.** Both forms of its script pass, in four trials each.
