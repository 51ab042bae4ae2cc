# H30: AsyncClient hung when a new connection was turned away

**Found by** a tester, a model.

**How it showed.** Reads waited out their 40 s, and writes were reported as unknown though unsent.

**Cause.** The connection's end was handled before the call waited for it.

**Fix.** A connection that is closed already counts as a failure to connect.

**Cost.** None.

**Test.** `test_a_write_moves_on_from_a_connection_that_ends_before_it_is_used`.

**Rerun.** Its script no longer shows it, in one run without its variants.
