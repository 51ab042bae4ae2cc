# H1934 and H1964: a Python read stayed with a frozen gateway

**Found by** two testers, both models, on release 0.6.0, with `applications/python_timeout_skips_the_next_gateway.py` and a script for Feast.

**How it showed.** A read with `timeout=` failed beside two sound gateways. One without, as all of Feast's are, took 40 s.

**Cause.** The first gateway got all of the time.

**Fix.** After 0.5 s of silence, or a quarter of the timeout, a read probes its gateway on another connection, unless that has just answered someone. It moves on if
the probe is silent for as long. A wait for changes does the same, and the next gateway gets what is left of the wait.

The report proposed a share of the time for each gateway. That fails reads which need most of their timeout, sends an overload on to other regions, and does nothing
for a read without a timeout or a wait of 30 s. Only the blocking client with `http=` does so, since httpx can't be interrupted for a probe.

**Tests.** `test_a_read_leaves_a_frozen_gateway_in_time` and `test_a_wait_for_changes_goes_on_at_the_next_gateway` failed before the fix.
`test_a_read_stays_with_a_slow_gateway_that_answers_probes` has the other side. `test_a_reads_own_timeout_ends_its_wait_for_a_frozen_gateway` asserted that the sound
gateway was *not* asked, and now has the frozen one alone.

**Cost.** With several gateways an `AsyncClient` starts a task for each read, and a client whose calls all wait sends about one probe a second. Neither was timed.

**On real processes** H1934's script showed the bug before the fix. After it, both scripts and their controls passed.
