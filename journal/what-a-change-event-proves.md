# What a change event proves

**The problem.** A real connector showed that Debezium's events can look whole and be wrong: a null for a large value (S1900), and counts in units of their own (W1902).

| Option for large values | Verdict |
|---|---|
| Know every placeholder | That was W1690's fix. Arrays of floats have none |
| Keep the dataset's value at a null | An update that sets a column to null would be lost |
| Stop only at a null in an array | It misses custom placeholders, and stops on some later day in place of the first |
| **Demand a full old row** | Chosen. The first update shows a wrong set-up |
| Learn the identity from earlier events | It would differ between processes and restarts. Where an event can't show it, the user states it by `full-identity` |

An old row with all its columns seemed proof enough, until a tester used an identity of an index (S2020).

For times, converting by the message's schema beat refusing them, since most tables have one. Guessing the unit from the size of a count fails for times of day and durations, so without a schema the feed stops.
Avro needed nothing, since a column of times takes no plain number from it. No connector has run with Avro.
