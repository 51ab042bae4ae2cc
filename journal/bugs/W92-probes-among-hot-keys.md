# W92: tarn status listed keys that nobody reads among the hottest

**Found by** a tester, a model, as a lead.

**How it showed.** A dataset with many writes had unreadable keys of four bytes among its hottest.

**Cause.** A writer asks a replica whether it has a write by reading such a key. Quotas left those questions out, but a dataset's traffic didn't.

**Fix.** It does too.

**Cost.** None. The server's own metrics still count them.

**Test.** `GroupedReadTest.norIsItAmongTheHottestKeys`, which failed before.
