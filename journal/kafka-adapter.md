# One adapter to Kafka's server

Fifty files of the log node imported classes of Kafka's server, and twelve of them its Scala classes. Subclasses and reflection lay among Tarn's own rules, so nobody could say what a new Kafka might break.

| Option | Verdict |
|---|---|
| Wrap every class of Kafka's, `UnifiedLog` and `MetadataImage` too | No. The wrappers would repeat some fifty methods for one implementation, and the guard's purpose is to know Kafka's files |
| One package for all that starts, extends or reflects on the server | Built |

`dev.tarn.broker.kafka` asks Tarn through `BrokerRules`, which took in the notes and the timed appends, and knows none of the guard's classes. The supervisor now only
wraps Kafka's `Controller` interface, and no longer extends its server. `ArchitectureTest` keeps Kafka's Scala classes inside the package, and the guard out of it.
The authorizer stays outside, since it implements a public interface.
