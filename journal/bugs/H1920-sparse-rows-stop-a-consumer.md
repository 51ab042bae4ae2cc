# H1920: a consumer of wide, sparse rows never got an answer from a gateway

**Found by** two testers, both models, on release 0.6.0, with `applications/consumer_of_sparse_rows_is_stuck.py` and
`changes/wide_rows_stop_a_consumer_for_good.py`.

**How it showed.** Every call failed with 413, so the token never moved.

**Cause.** An answer was sized by its stored bytes, and its JSON was 40 times as large.

**Fix.** Once the JSON passes 16 MiB, `ChangesCall` drops the answer and asks for a smaller one, down to one row. The token remembers the size. A row
that fits no reply comes with `TOO_LARGE`. `tarn changes` built each answer in memory under a like limit, and now prints it as it is made.

**Test.** `ChangesIT.rowsThatAreFarLargerAsJsonComeInSmallerAnswers` failed before the fix.

**Cost.** For such rows some fetches are wasted. One record of erased prefixes is still one page, and gets 413 if even that fits no reply.

**On real processes** both scripts showed the bug before the fix. After it, they and their controls passed.
