# H23: the supervisor benches the hub, again and again

**Found by** a tester, a model: report review.md.

**How it showed.** With the link between east and west cut and central's disk slow, central was benched, and writes stood
still until it was let back.

**Cause, as reported.** `Verdicts.judge` picks suspects and the hub apart, and `Bench` knows no links.

**Open.** No fix has been tried.

**Test.** `CutLinksTest.theOnlyNodeThatJoinsTheOthersPlaysOnThoughItsDiskIsSlow` is expected to fail.
