# H23: the supervisor benches the hub, again and again

**Found by** a tester, a model.

**How it showed.** With the link between east and west cut and central's disk slow, central was benched, and writes stood
still until it was let back.

**Cause, as reported.** `Verdicts.judge` picks suspects and the hub apart, and `Bench` knows no links.

**Fix.** A node is benched only if the copies that are left could save, which now includes that one of them reaches the rest.
`Partition` answers that for the bench and for [H21](H21-hung-leader-never-benched.md)'s rule alike.

**Options.** A first attempt spared the hub's whole region. A slow node there can sit out if another holds the copies.

**Cost.** Writes wait for the hub's slow disk, which `tarn status` shows as `slow`.

**Test.** `CutLinksTest`, which failed before. The tester's script no longer shows it.
