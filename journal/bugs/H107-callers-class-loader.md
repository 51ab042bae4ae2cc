# H107: a first write from the common pool ended all writes in that JVM

**Found by** a tester, a model, who tried other systems' public bug reports on release 0.3.0.

**How it showed.** With the application in a child class loader, as in a Spring Boot jar, the first put was made in `CompletableFuture.runAsync`.
It failed, and so did every later one, also of a new client. All said only that the connection to the log was closed.

**Cause.** The appender's thread inherited the common pool's class loader. Kafka loads classes by name from that in a static initializer, which
Java never runs again. The `Error` ended the thread, and nothing kept it.

**Fix.** The log's and the network's threads get Tarn's own class loader, and so does any thread while it makes a Kafka client, whose threads inherit it.
An appender that dies logs why, and names the cause to every later writer.

| Option | Why not |
|---|---|
| Give Kafka classes in place of names | Its own defaults are names, and are read in that initializer |
| Load Kafka's classes in `connect` | That may be called from the common pool too, and a client that only reads would pay for it |

**Test.** `ClassLoaderTest` and `AppenderTest.whatEndsItsThreadIsToldToEveryWriter`.

**Rerun.** All three puts of its script were saved, in one run.
