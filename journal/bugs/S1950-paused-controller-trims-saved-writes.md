# S1950: a controller that was paused across an accepted loss trimmed saved writes

**Found by** a tester who recorded clients through losses of the log.

**How it showed.** A stream had been trimmed to offset 510, and the log then lost all from offset 5. The controller that trims was paused while the loss was accepted and 1,000 writes were saved. It woke and trimmed the new log to 510. Emptied servers never served again.

**Cause.** A trim names an offset, and a log that has lost its end gives offsets out again. The leader took any offset below its saved end.

**Fix.** Once a stream has had a loss, its leader takes only a trim that its own control state allows, and only if that state knows every acceptance that has passed through the node. `Trims` uses the same rule before it erases anything.
Catching the controller up first would only have narrowed the window, since a request can be late too.

**Test.** `TrimsTest` has the rule. The tester's script then found all 1,000 writes on emptied servers.

**Cost.** After a loss, a trim is refused and repeated 5 s later if the log node's state is behind.

**Not fixed, and not shown.** A trim of the control log could be late in the same way. It would have to outlast a loss of that log and its growing back past the offset. It too would only hide records, until the log nodes restart.
