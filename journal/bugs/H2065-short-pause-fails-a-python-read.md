# H2065: a gateway's short pause failed a Python read if the next gateway was down

**Found by** a tester of fixes, a model. H1934's fix caused it, and no release had it.

**How it showed.** With the second gateway down, a pause of 2 s at the first failed reads after 1 s, whatever their timeout.

**Cause.** A read left a silent gateway for one that it had never tried, and didn't come back.

**Fix.** Once all others have failed, the nearest gateway that was left gets the rest of the time, without probes.

**Test.** `test_a_read_goes_back_to_a_paused_gateway_if_the_next_fails` failed before the fix.

**On real processes** the tester's script showed the bug. After the fix it passed, and so did H1934's.
