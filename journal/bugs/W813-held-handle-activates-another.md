# W813: Python's handle of one held push activated or discarded another

**Found by** a tester, a model.

**How it showed.** `held(a).activate()` served push B after A had been aborted.

**Cause.** `activate` and `abort` ignored the handle's push.

**Fix.** They name it.

**Cost.** None.

**Test.** `test_the_handle_of_a_held_push_activates_and_aborts_no_other`.
