# W46: the Python client reported a saved write as refused

**Found by** a tester, a model: one that tested the clients and connectors of 25da43d9.

**How it showed.** A plain `TarnError` with status 429, whose text began with the answer `saved`.

**Cause.** A gateway that is short of memory may end a connection with a 429 right after an answer. The client parsed both as one
response.

**Fix.** It stops at the first response, and drops the connection if anything follows.

**Options.** The gateway's farewell stays: it is the right answer to a next request, which it doesn't run.

**Cost.** None.

**Test.** `test_a_farewell_after_an_answer_is_not_taken_for_it`.

**Rerun.** Its script no longer shows it, in one run at 0a32bc90.
