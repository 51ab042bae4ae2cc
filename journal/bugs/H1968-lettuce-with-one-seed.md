# H1968: Lettuce's cluster client never finds another gateway if it was given only one

**Open.** A tester, a model, found it on release 0.6.0 with Lettuce 7.9.0.

**How it showed.** No read was served in the 30 s after the one gateway that the client was given had been killed. With all three given, it went on.

**Cause.** Lettuce learns the cluster from `CLUSTER NODES`, which names only the gateway that answers.

**Why it is open.** No fix was tried, for lack of time. Naming the others is not enough: Lettuce would ask them all, each claims every slot, and it might
settle on a far one while its own is sound.

**Test.** `RedisTest.theListOfNodesNamesTheOtherGateways` is expected to fail.
