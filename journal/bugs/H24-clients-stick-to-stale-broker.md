# H24: one hung log disk makes healthy regions' pushes fail or hang

**Found by** a tester, a model: report log.md.

**How it showed.** The node was benched and writes went on, but pushes failed after 184 s or stayed sealed.

**Cause, as reported.** The node's metadata stands still, but it answers. Kafka's client asks an open connection for
metadata, so one that began there never hears of a new topic.

**Open.** No fix has been tried.

**Test.** `StuckClientsTest.aBrokerThatKeepsDenyingATopicIsNotTheOnlyOneAsked` is expected to fail. It confirms the client's
half with the real producer: of two mock brokers, only one was asked in 8 s.
