# W15: a cut-off gateway denied a dataset, and confirmed a define

**Found by** a tester, a model.

**How it showed.** A saved key got 404, a sound token 400, and a define 200 with no dataset.

**Cause.** `ControlView.sync` settles for any state, and refusals believed it.

**Fix.** A dataset or a session is denied only by a state of at most 5 s; otherwise the answer is `UNAVAILABLE`, on which clients
go elsewhere. A define starts from a state that is proven current.

**Options.** Proof for each denial would make every 404 take a second, longer than many reads' timeouts. So a denial may be as old
as an answer is in steady state, and for the first 5 s of a cut it can be wrong.

**Cost.** With the controllers down, a missing dataset and a define give `UNAVAILABLE`. A define takes about a second more.

**Test.** `AdminAnswersTest`.

**Rerun.** Its script no longer shows it, in one run without its variants.
