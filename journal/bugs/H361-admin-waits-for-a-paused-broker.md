# H361: a controller's connection to the log could hang on a paused log node

**Found by** `StuckClientsTest.soDoesAnAdmin`, which failed once in CI, and then 3 times in 856 runs side by side.

**Cause.** The test's broker sometimes leaves a connection open and unanswered as it stops, which is just what a paused log node does. Kafka's admin client times its calls out,
but gives its greeting, the request for API versions, an hour. With no other connection ready it prefers the one that is "connecting". So every call failed until the connection was closed as idle, by default after five minutes.
Producers limit the greeting like any request.

**Fix.** The admin closes a connection after 5.5 s of silence, just over its limit for a request. Controllers ask every log node at least every 5 s, so their connections stay open.
Making the test's broker stop more neatly would only have hidden the fault.

**Test.** `StuckClientsTest.anAdminGivesUpOnABrokerThatNeverAnswersItsGreeting`, seen to fail.
