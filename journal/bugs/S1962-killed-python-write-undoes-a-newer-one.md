# S1962: a killed Python process's write landed on its successor's

**Found by** a tester, a model. The manual admitted it in one sentence, and the promises didn't.

**How it showed.** A link began to delay bytes and closes alike, by 2 s or by 20. A process sent a put and was killed. Its successor saved a newer value, and the old put then replaced it.

**Cause.** A write could *begin* at any time until its deadline, 32 s later. Only the living process waited that time out.

**Fix.** A change also names when it must have arrived, 0.25 s after it was sent. The gateway compares that with the kernel's time of arrival, and refuses a late one with `ARRIVED_LATE`. Only a living client sends it again, and it then allows twice the round trip that it has just measured.

| Option | Why not |
|---|---|
| Date the write back by its time on the way | It is exact. But a far client then never saves a key that a near one keeps writing, or makes the near one wait. [S930](S930-closed-client-insists.md) has the argument |
| Count four fifths of the time since the gateway's answer, as the deadline does | Every write after a pause of a second would be refused once and sent twice |

**What remains.** It is narrowed, not closed, and is now of S930's kind. A killed client's write can pass writes that were begun within its allowance: 0.25 s, more for a large body, twice the round trip on a link that was slow lately, and a fifth of its idle time if a clock is being slewed.

**Cost.** One more round trip when a link, or the client's own event loop, first delays a change by 0.25 s.

**Tests.** `LateChangesTest.nothingIsChangedByARequestThatWasLongOnItsWay` and `test_a_write_must_arrive_promptly_and_gets_longer_while_it_is_refused_as_late`.

**Rerun.** Its script, `journal/trials/bugs/S1962-killed-python-write-undoes-a-newer-one.py`, no longer shows it with delays of 2 s and 20 s, and the control passes. One run each.
