# H1141: behind a proxy that filters headers, every Python write failed

**Found by** a tester, a model, who tried to break the fix of [S952](S952-clock-step-extends-a-deadline.md).

**How it showed.** Each put got `DEADLINE_PASSED`.

**Cause.** The client never heard the gateway's time, so it kept sending a deadline that had passed.

**Fix.** After a refusal that tells no time, it goes by its own clock.

**Cost.** Behind such a proxy, the two clocks must agree.

**Test.** `test_a_deadline_goes_by_the_own_clock_if_a_proxy_hides_the_gateways`.
