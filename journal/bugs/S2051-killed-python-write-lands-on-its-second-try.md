# S2051: a killed Python process's write still lands late on a link that is known to be slow

**Open.** It is what remains of [S1962](S1962-killed-python-write-undoes-a-newer-one.md).

**Found by** a tester, a model, while trying to break that fix. The script is `journal/trials/bugs/S2051_killed_python_write_lands_on_its_second_try.py`.

**How it shows.** On a link that delays by 2 to 10 s, the first try is refused as late. The client sends it again with twice the round trip to arrive in, and is killed. That write then replaces its successor's.

**A cure left to try.** Send the time of sending, and date a write that took over 0.25 s back by that, as a pipeline's is. `CallerOrder` remembers keys for only a second, and a far client would starve on a busy key, so both need work first.

**Test.** `LateChangesTest.aSlowLinksWriteDoesNotLandOnOneThatWasBegunAfterItWasSent`, which is expected to fail.
