# A client that loses a third of its servers

## The problem

On 3 × 300 servers on separate machines, 100 of a region's servers were killed at once. That window's p99 was 69 ms, against 29 for an echo beside it, and whole generators stood for 100 to 250 ms.

`tarn bench clients fleet` now ends by killing the process behind 500 of its 1,500 connections. It adds up the time that one reader of 20 keys then spends in reads over 5 ms, within 5 s.

## Options

| Change | On five cores of a shared machine, at its calmest |
|---|--:|
| None | 152 ms |
| Make a connection's TLS engine only once TCP has connected | 135 ms |
| Probe two dead servers in a tick, more while they answer, and none that the control state has as down | 115 ms |
| Both | 141 ms |

Those are single runs, and within the noise. So **the guess that probes were the main cost was wrong**. Samples of the threads' stacks showed some 60 ms of closing connections, and then 400 ms in which
about half of the samples were in connecting. Each dead server cost one read a new socket, a refusal and two stack traces, all in code that had never been compiled.

| Option | Why, or why not |
|---|---|
| Take a server for down as soon as its connection closes | Not built. A load balancer or a new certificate can close all connections, and every read would go abroad |
| Reconnect on another thread | Not built. A channel belongs to its thread, and the read would still wait for the refusal |
| **Once three that closed together have refused, fail the first request to each of the others without connecting** | Chosen. A wrong guess costs one failover, and a probe corrects it |

## Result

Six runs side by side on a quiet 32-core virtual machine, with four cores each. The last option was measured there only together with the first two.

| | In reads over 5 ms | The slowest read |
|---|---|---|
| Before (45e3b38b) | 426, 561 and 790 ms | 51 to 66 ms |
| All three (e2cf5c13) | 112, 146 and 177 ms | 47 to 65 ms |

## Left

The first stall is unchanged. It is 500 TLS connections closing in one turn of the reads' threads, with classes to load. Servers that come back from a long cut are found by at most 800 probes a second.
