# H240: a push starves, and can fail, once the log has become slower (open)

**Found by** `tarn bench bulk`, on a machine whose host withheld CPU time, and with 1,024 partitions on five cores.

**How it shows.** The push falls to 1 to 10 MB/s and stays there. After three minutes one failed with "no log node answered in time", though the log was saving. Nothing is lost.

**Cause,** by reading. `Pacer` compares each delay with the lowest that it has ever seen. If the log becomes slower for any other reason, the window shrinks to 1 MiB and
stays there. Blocks that wait for the window then run into the timeout that is meant for a log that is down.

**Options.** Forgetting the lowest delay after some time, as LEDBAT does, would let the push's own queue raise it. Taking a delay that stays at a small window for
the new measure was tried: four pushers then outbid each other, and the queue in `PacerTest` grew to 1.15 s, past its limit of 0.8.

`../trials/pacer-floor.patch` keeps a window of one whole batch while the delay is under 2 s, and lets a block wait for as long as others are saved. It has a test, and passes the
unit tests, but no fault test has run with it. It only softens the fall. A cure must tell the push's own queue from other delay, as by probing now and then with a smaller window.
