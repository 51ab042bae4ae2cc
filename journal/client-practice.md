# A client practises over real sockets, and through faults

## The problem

A new process's first reads took 170 ms at a real rate, and its first closed connection made the JVM throw compiled code away. A library can ask for no JVM flag, so it can't have the servers' ahead-of-time cache.
`connect` made 30 reads against a transport in memory, which loaded no network code, and met no fault.

## Options

| Option | Result |
|---|---|
| Practise against the real servers | Not built. It costs them and the dataset's quota, and they can't be made to fail |
| Add faults to the transport in memory | Not built. The discarded methods include Netty's and `Connection`'s |
| An `RpcServer` in the process | Not built. It shares `Link` with the client, whose calls would then have two targets in the profile |
| **A second client with a dictated state, and a server of plain sockets on loopback** | Chosen |

`connect` waits for 30 reads. The other 1,170 follow after a second, or at once if `prepare` asks, and `prepare` waits for them. Two thirds meet resets, closes, refusals, stalls, shed calls and changes of the state.

## Figures

A new JVM on two cores called `connect` and `prepare`, and read 100 keys of 1 KB 2,000 times a second from three servers. One was killed after about 9 s. The machine was very busy, so the times are rough.

| | Slowest read of the first second, ms | Its reads over 5 ms | Traps from the kill on | `prepare`, s |
|---|---|---|---|---|
| Before | 178, 161, 81 | 689, 1,077, 777 | 56, 49, 44 | 0.02 |
| After | 15, 180, 58, 45 | 61, 468, 158, 147 | 3, 12, 19, 12 | 1.4 to 1.7 |

**The kill showed in no single client's latency, before or after.** It does in a process with 100 clients on two cores, which stood for 280 ms and failed 194 reads. A profile gave each client about 4 ms for closing, connecting again and being refused.

A command took 0.35 s longer with the practice, so commands skip it.

## Left

The practice has no TLS, since a client has no server's certificate. It has no records, dictionaries or views either. A client from `start` doesn't practise, which leaves gateways to their own cache.
