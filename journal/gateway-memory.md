# Who pays when a gateway's memory is short

**Problem.** 300 Redis clients that pipelined large reads, and didn't take the answers, held the gateway's whole budget for
the 30 s that a reply may take. Every other client with an answer over 32 KiB got 429. A pipeline's run had up to 1,000 keys
whatever their size, and a connection's input counted against the budget until its queue had once been empty.

| Option | Result |
|---|---|
| Close the longest holder at once, as servers do | Not built. A burst of prompt clients would lose connections where a short wait would do |
| Close only holders that are slow, and refuse meanwhile | Not built. Nobody is known to be slow in the first second, and slow clients can reconnect each second |
| A share for each user or address | Not built. A plain cluster has no users, and a proxy has one address |
| **Wait for room, and while any waits, end the holders whose clients are slow** | Chosen |

A read's size is known only once its values have come. With no room they are dropped, and the read runs again when room has
been set aside for it, so a waiter holds nothing. That costs a second fetch, only in a shortage.

A connection gets at most half of what is free, so large holders leave room for smaller ones, and one at a time may go past
the budget. Requests and replies have a budget each: with one, connections that hold requests could all wait for room to answer.
A pipeline's runs are sized in bytes from the connection's last answer, so slow pipelines take half the budget at most.

In `GatewayProcessIT`, a gateway with a 512 MiB heap has 300 such readers, half with single keys of 100 KB and half with
batches of 2 MB. Another client's 80 batches of 2 MB, 50 writes and 50 HTTP reads all succeed.

**A wrong guess** was that dropping values as they arrive bounds the heap. 300 readers of one 1 MB value still ran that gateway
out of memory. Their reads had shared one answer in the client, which kept each reader's copy until all had theirs. With each
let go in turn, another client lost none of its reads beside 300 slow readers of a 1 MB or an 8 MB value.

**Not solved.** A connection's first read is sent before its size is known. When 300 new connections each asked for 10 MB at
once from a region of one server, the client's admission refused 3 of another caller's 68 reads of that dataset.
