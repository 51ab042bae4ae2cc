# One owner for each read

## The problem

A key cost the client more CPU than it cost a server, so the load generator limited the main benchmark. One read ran on
three threads under a lock, and its keys were hashed up to three times. A profile at 100 × 1 KB gave 28% to the kernel's
send, 16% to copying and checking values, 15% to the cache, and 5% to choosing replicas and finding repeats. For one
blocking get, over a quarter went to waking a network thread, and then the caller.

All figures here are from a shared machine at a load of 15 to 100, so only the ratios of neighbouring runs mean much. They
include about 0.18 µs a key of the generator.

| 8,000 reads a second from six servers, ZGC | Before | After |
|---|--:|--:|
| Garbage a key, every value sent; with views | 1,268 B | 243 B |
| CPU a key, with held values | 1.31 µs | 1.14 µs |
| CPU for one blocking get | 104 µs | 73 µs; 37 µs under G1 after 15 s |

## Results without a copy

| Option | Why, or why not |
|---|---|
| Slices of Netty's receive buffer | Not built. A result that isn't closed leaks direct memory, and one slow caller pins other replies |
| One new array for each reply | Not built. It streams as much memory through the caches as an array for each value |
| **One copy into an array that is used again** | Both ends of the copy are in the processor's cache. A result that isn't closed is garbage, and a held value is shown in place |

`getAll` is the same path with a copy at its end.

## A blocking get

| Option | Why, or why not |
|---|---|
| Blocking sockets beside Netty's | Not built. A second transport, with its own TLS, hedging and timeouts |
| Netty's `ManualIoEventLoop` for each caller | It is tied to one thread for life, so each caller would need its own connections |
| **Lend the idle event loop to the caller** | One transport. The price is an event loop of our own around Netty's `IoHandler` |

## The cache

Where keys don't repeat it costs 30 ns a key. At Zipf 0.99, with eight caches of 64 MiB in one process, it costs about
400 ns more than no cache, before the saving in the kernel, and nearly all of that is waiting for memory. ZGC's heap got no
huge pages there, and G1 was 30% cheaper.

We guessed that entries as objects were the cause, and built pages of bytes with a table of numbers, first in, first out,
renewing what was found near the end. It took 517 to 567 ns a key against 445 beside it, and hit 71% against 74%. It was dropped.

A session no longer remembers which keys its positions came from. An entry that it has passed is confirmed by a server,
which costs a message and no value.

## Naming a version late

Servers hear of a swap up to 20 ms apart, so a busy client waits 250 ms. A quiet one doesn't: it builds no backlog, and a
command must see its own push. That left a p99 of 54 ms in the window of the swap. The guess is that every client dropped its
held values at once, so clients that hold much now spread that over 3 s. A rising share of one client's reads was not built,
as its cache holds one version of a key.

## What stayed

| | Why |
|---|---|
| Sharing a hot key's single reads | A confirmation is still a message. `OverloadTest` has a key that is read 13 times as often as its replicas can answer |
| A rate beside the concurrency limit | Under a quota of 200 reads a second at 1 ms, one read at a time is five times too many |
| One latency estimate for each region, not each server | A server that is judged by its own past is never late. And among 1,500 servers each gives too few samples to follow a change |

## Found on the way

A stale answer was dropped in the hope of a fresher neighbour. If the neighbours then failed or lagged too, the read went
abroad. The test for it had passed by its seed. The answer is now kept until the region can do no better.

## The floor under a blocking get

A blocking get makes three system calls: a send, a wait and a receive. In a profile 76% of its CPU was the kernel's. Waking the server's core took 24%, and going to sleep and back 28%, both of which
are costly in a virtual machine. [A C program](trials/blocking-get-floor.c) that makes only those calls took 34 to 38 µs on a quiet 32-core virtual machine, where the client took 54.

A wait that ends before the next timer tick costs about 6 µs more than a longer one. The client's is 3 to 4 ms, so it seldom does. A watchdog thread could take the timer over, but would cost
a caller that reads seldom two more wake-ups. Spinning would cost more CPU than it saves. Neither was built, and the target of 45 µs is missed there.
