# H2100: an overloaded log collapsed, and stayed down

**Found by** a review of the design, and then shown on real processes by `../trials/log-overload/run`.

**How it showed.** At four times its peak the log saved under a third of that peak, and did not recover in the 30 s after the load had gone. A push from 500 tasks failed 11,972 of a stream's writes.

**Cause.** A leader took whatever arrived. Saves that passed 2 s made writers hang up, shake hands again and resend.

**Fix.** [Shares of one window for each leader](../log-overload.md), which has the runs, the costs and what remains.

**Tests.** `SaveWindowTest`, `SharesTest`, `PatienceTest`, `AdmissionTest`, `SharesIT`, `StallsTest.aPushThatWaitsDeposesNobody` and `GuardedSelectorTest.aCrowdShakesHandsNewestFirstAndBetweenOtherRequests`.
They were not run against the old code, which lacks most of the classes that they use. The script was.

**Still open.** H490, H230 and O14 stay among the known issues, since a log with little CPU to spare still refuses writes while a copy catches up. H490's trial passed once more, on two cores. The tests of H230, O14 and H550 were not run.
