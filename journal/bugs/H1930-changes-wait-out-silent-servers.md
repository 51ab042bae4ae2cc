# H1930: calls for changes failed when their region's servers fell silent

**Found by** a tester, a model, on release 0.6.0, with `recorded/changes_fail_when_home_servers_fall_silent.py`.

**How it showed.** With the east's servers paused, a call there failed after its whole 10 s, while no get failed.

**Cause.** `PageSource` had its own list of tries and its own memory of silent servers, and waited 4 s for each.

**Fix.** Both are gone. Each try takes the newest route and asks gets' `ReplicaSelector`. A sound server may queue a page for 2 s, so a late page
is no sign of a fault. Reporting it as overdue would turn gets away from sound servers, and hedging it would triple an overload. So the server
and its neighbours are probed, and the page is asked of the next replica once gets would give up on the server too.

**Test.** `ChangesTest.aCallGoesAbroadWhenItsRegionsServersFallSilent` failed before the fix.

**A changed test.** `ErasedChangesTest.prefixesAreErasedWhileTheirPushIsRewritten` took `more` being false to mean that the consumer had passed the
rewrite's position. That held only for the replica that the old rule chose. It now waits until the answer's lag says so, and also asserts that the rewrite is
still running then. Its first failure was H1945, which was fixed. Its second was the documented reset of a consumer that is behind.

**Cost.** A client that only follows changes now connects to the dataset's servers, as one that gets does. As with gets, it takes a lagging replica at
home unless the control state blames its region.

**On real processes** the script showed the bug before the fix. After it, the script, `KILL=1` and the control passed.
