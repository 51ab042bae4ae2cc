# H480: every cursor went back to its leader each 10 s

Fixed, and never released. `PositionedLogTest` has the test.

## Problem

A cursor stays with its own region's copy for as long as its server calls `keepsUp`. That method has an empty default, and `PositionedLog`, which wraps a server's cursors,
didn't pass it on. So each cursor asked its leader again every 10 s. On a large topic it then waited up to 2 s for its turn at each of the two nodes, while its thread woke ten
times a second. Every server also kept connections to the log nodes of all regions.

## How it was known

An idle server's reader woke four to ten times a second with three regions, and once with one region. The test of the rule itself had no wrapper, and passed.
The first suspect was the request for metadata. Kafka's source shows that it prefers a connection that is already open.

## Choice

The wrapper passes the call on, and the test calls every method that a cursor has, so it also covers a later one. On 72 idle servers the readers' wake-ups fell from 300 to 55 a second, in one
run of each. That run had two more changes. A cursor that waits its turn no longer polls, and it stays with its copy while only the proofs are late.
