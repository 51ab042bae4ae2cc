# H1142: a new sequence in a slow region delays other regions' writes of its keys

**Found by** a tester, a model, who tried to break the fix of [S930](S930-closed-client-insists.md).

**How it showed.** With links of 700 to 950 ms, near writers waited up to 2.3 s for each new far sequence, where they had waited 0.15 s. No write failed.

**Cause.** Each sequence has a producer of its own, which asks for a grace only after it was put off twice. By then it has earned a turn.

**Fix.** A client's producers now share whether it has met other writers at its keys (`KeySharing`). So its later sequences ask for a grace at their second attempt.

**Cost.** Those sequences are open to what remains of S930 from their start, as the client's plain writes are.

**What remains.** A client that hasn't met shared keys for 10 minutes, such as each new `tarn write`, still takes one turn. A grace for every new client would widen S930 to all clients.

**Tests.** `AttemptsTest.aNewSequenceOfAClientThatSharesKeysNeedsNoTurn`. `aNewFarWriterNeedsNoTurn` is the expected failure for what remains. The tester's case was not rerun.
