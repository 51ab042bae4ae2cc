# H109: the client can't connect beside an application's older libraries

**Open. Found by** a tester, a model, who let Maven choose the jars as an application would.

| Application | What `connect` throws | Cause |
|---|---|---|
| Spring Boot 3.5.16 and `tarn-client` | `NoClassDefFoundError: MultiThreadIoEventLoopGroup` | Boot pins Netty 4.1, and the client needs 4.2 |
| Avro 1.12.0 and `tarn-reader` | `NoSuchMethodError: JsonNode.valueStream` | That Avro brings Jackson 2.17, and `Settings` uses methods of 2.19 |

Spring Boot 4 works with both jars, and Boot 3.5.16 with `tarn-reader`. Beside kafka-clients 3.9.1, `tarn-client` reads, but its first put is refused without naming a version that would do.

**Proposed cure, not tried.** Publish a client that writes with its libraries renamed, as the reader's are. For each library that stays shared, state the oldest version,
test it, and check it in `connect`.

**Tests.** `ReaderJarIT.itNeedsNoNewerJacksonThanAvroBrings` and `theClientThatWritesNeedsNoNewerNettyThanSpringBoot3Has` are expected to fail. They search the jars for the
names that those releases lack, and so need no download. They can't show that nothing else is missing, so a fix should replace them with runs beside the old libraries.
