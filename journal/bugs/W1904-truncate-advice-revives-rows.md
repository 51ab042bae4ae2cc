# W1904: the advice at a truncate brought truncated rows back

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** After the advised steps, 12,500 of 40,000 truncated rows were served.

**Cause.** The advice moved one partition on, and left the others' unread inserts to land on top of the push.

**Fix.** One advice serves all stops of change events: note where all partitions end, then dump and push the table, and give those offsets to `--replay-from`.

**Test.** `DebeziumIT.noRowComesBackAfterATruncateOnceTheAdviceIsFollowed`.

**On real processes.** The first script only sees that the advice has changed. A tester wrote `../trials/truncate_advice_is_followed.py` in its place, which passed with 33,328 unread inserts.
