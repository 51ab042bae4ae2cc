# H691: a long Redis pipeline stalled, and was reset without a cause

**Found by** a tester, a model.

**How it showed.** redis-py sent 600,000 `GET`s before it read a reply, and lost its connection after 38 s.

**Cause.** The gateway stopped reading at its limit, and the client read nothing until it had sent all.

**Fix.** Once a reply has waited 10 s with no room for more input, further commands are only counted. Each gets `TOO_LARGE` in its turn, and the connection then ends.

**Cost.** A client that is past the limit and pauses its reading for 10 to 30 s now gets errors, where it used to be made to wait.

**Test.** `LargeRequestsTest.aPipelinePastThatLimitGetsAnErrorForEachCommandBeyondIt`.
