# H109: the client can't connect beside an application's older libraries

**Found by** a tester, a model, who let Maven choose the jars as an application would.

| Application | What `connect` throws | Cause |
|---|---|---|
| Spring Boot 3.5.16 and `tarn-client` | `NoClassDefFoundError: MultiThreadIoEventLoopGroup` | Boot pins Netty 4.1, and the client needs 4.2 |
| Avro 1.12.0 and `tarn-reader` | `NoSuchMethodError: JsonNode.valueStream` | That Avro brings Jackson 2.17, and `Settings` uses methods of 2.19 |

Spring Boot 4 works with both jars, and Boot 3.5.16 with `tarn-reader`. Beside kafka-clients 3.9.1, `tarn-client` reads, but its first put is refused without naming a version that would do.

**Fix.** `tarn-client`, `tarn-push` and `tarn-embedded` are now jars with their libraries renamed, all alike, so that they work together. The modules within are published as `-plain`.
Avro, Jackson, zstd, SLF4J and Micrometer stay shared, and `connect` names an Avro or Jackson that is too old.

| Option | Result |
|---|---|
| Work with Netty 4.1 and Kafka 3.9 too | The client lends its event loops, which needs 4.2, and reaches into Kafka 4's producer |
| A new artifact beside `tarn-client` | The usual name would have stayed broken |
| Rename only in `tarn-client` | An application with `tarn-push` too would get each class twice |
| Jackson 2.15, for Spring Boot 3.2 | Tried. The TOML parser needs a method that 2.15 lacks |

**What failed.** A run beside the old libraries passed while `Json` still used two members of Jackson 2.18, on a path that it didn't take. Renaming Kafka broke the class names in
an existing Kafka's login properties, so `KafkaProperties` renames those too. Its first version renamed them twice.

**Cost.** A login plug-in that isn't Kafka's own needs the `-plain` jars. Code that names protobuf's or Netty's types in Tarn's signatures must use them too.

**Tests.** In `ReaderJarIT`, an application writes, pushes and embeds beside the oldest libraries, Kafka 3.9 and Netty 4.1, and `MissingMembers` resolves every reference of the jars against them.
Both were seen to fail. An application whose jars Maven chose under Spring Boot 3.5.16 and 4.0.0, with Boot's own Kafka and Netty, wrote and read once each.
