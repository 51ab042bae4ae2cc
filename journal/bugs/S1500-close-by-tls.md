# S1500: a write whose caller had closed in TLS undid a newer one

**Found by** a tester, a model.

**How it showed.** redis-py's asyncio client timed out at a paused gateway, sent close_notify, and kept TCP open for the answer. The gateway later saved its write on top of a newer one.

**Cause.** The gateway asked only the kernel and the channel whether a caller was there. Netty's `SslHandler` leaves the channel open at a close_notify.

**Fix.** The kernel shows a FIN at once, even behind unread data. A close_notify is data, so there are three parts.

1. The check asks the TLS engine. In Netty 4.2's source, `unwrap` may put off `sslCloseFuture` and its event to a later task, so neither is used for that.
2. During a change, a TLS connection reads on, up to 1,000 requests or 1 MiB.
3. Bytes may still be unread, after a pause or behind a large pipeline. The kernel's `tcpi_bytes_received`, less the bytes that were decrypted, shows that with no race. Nothing follows a close, so the caller still waited just before its
   latest bytes came. The attempt's [stamp](../write-order.md) is dated back to then, and the log's leader puts it off if another writer has had the key since. A change of a dataset has no stamp, and is refused while bytes are unread.

None of the other ways was built:

| Option | Why not |
|---|---|
| Read all that the socket holds before each attempt | It takes a receive buffer for each run of commands, so a fast loader would fill the spill, and then be refused. Kafka's sender would also wait for an event loop |
| Refuse writes while bytes are unread | Every long pipeline would fail |
| Peek for a record of an alert's size | TLS 1.3 hides a record's type, and may pad it |

**A mistake on the way.** The connection took Netty's event for the end of its input. But that also follows the gateway's own close_notify, so a refused client that was still sending was reset, and lost its reply. `SecurityIT` showed it.

**Cost.** A pipeline of over 1,000 commands on TLS, whose keys another gateway writes too, can be put off until the gateway reads it to its end. By the code that takes up to half a second, and it was not measured.
Without Linux's epoll the kernel isn't asked, for TLS as for TCP.

**Tests.** `TlsCloseTest`, and `AttemptsTest.aStampIsFromBeforeACallerMayHaveGoneUnnoticed`. `trials/bugs/tls_close_behind_a_pipeline.py` has real processes.
