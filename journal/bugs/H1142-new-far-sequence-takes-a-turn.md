# H1142: a new sequence in a slow region delays other regions' writes of its keys

**Found by** a tester, a model, who tried to break the fix of [S930](S930-closed-client-insists.md).

**How it showed.** With links of 700 to 950 ms, near writers waited up to 2.3 s for each new far sequence, where they had waited 0.15 s. No write failed.

**Cause.** Each sequence has a producer of its own, which asks for a grace only after it was put off twice. By then it has earned a turn.

**Open.** That fix is kept, since the lost writes were worse. A client's sequences could share what it knows of clocks and shared keys. That has not been tried.

**Test.** `AttemptsTest.aNewFarWriterNeedsNoTurn`, which is expected to fail.
