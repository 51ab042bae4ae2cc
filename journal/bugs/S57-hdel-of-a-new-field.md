# S57: HDEL of a field that had just been added succeeded and cleared nothing

**Found by** a tester, a model.

**How it showed.** East's gateway and server paused for under a second. Meanwhile a column was added, and set in west. `HDEL` of it in east
then answered 0, and every region kept the value.

**Cause.** `RedisWrites` left out the names that its own schema lacked, however old its control state was.

**Fix.** Before it leaves a name out, the gateway waits for proof that its state has every change from before the command came, and reads again.
That also covers a row that is too large to read, and a dataset that had no schema.

**Options.** Refusing an unknown name would break programs, as Redis ignores one. The read's lag says nothing here, since it is the server's.

**Cost.** An `HDEL` with a name that is no field takes about a second more, which a pipeline pays once. It fails after 10 s if the controllers are away.

**Test.** `RedisAnswersTest.aFieldThatTheGatewayHasNotHeardOfYetIsCleared`, which failed before. The tester's script no longer shows it.
