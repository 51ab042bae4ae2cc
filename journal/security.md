# Where rights live, and how they reach Kafka

## The problem

Clients append to Kafka themselves, so a check in Tarn's servers can't stop a writer. Rights also have to be known to log
nodes, which start before the control log can be read, and certificates have to change while connections stay open.

## Options

No option but the chosen one was built, so there are no figures to compare. I did not study Venice's access control.

| Question | Option | For and against |
|---|---|---|
| Where rights are kept | In the control log | One command changes them everywhere. But the log needs them to admit anyone, and a locked-out admin has no way back |
| | **In a file that nodes re-read** | Travels the way certificates already must. Nodes can disagree while it is copied |
| Rights in Kafka | ACLs that controllers write | Kafka's own, but a second copy to reconcile for each topic and each change, and new pushes would race with it |
| | **An authorizer that reads the same file** | Topics are named by dataset id, so a log node must follow the control state to learn names |
| | Writes only through servers | Changes the write path for plain clusters too |
| New keys in Kafka | Its dynamic key stores | Brokers only; producers and consumers would need to be rebuilt |
| | **An `SslEngineFactory` on the keyring** | One class for brokers, the quorum and clients |
| Withdrawing a user | Revocation lists | Checked only in a handshake |
| | **An id in the certificate's subject, listed in the file** | Netty, Kafka's default principal and the JDK's server all expose the subject |
| Gateways | Client certificates | Awkward in browsers and many Redis clients |
| | **Random passwords** | No slow hash is needed, so each request can be checked afresh |

An authorizer can only allow or deny, and a denial is final for a producer. For a dataset that it hasn't heard of yet it
throws a retriable error instead. Blocking until it hears would let a user hold the broker's request threads.

Long-lived connections would outlive a retired authority, so the keyring closes those whose peer no longer counts.

## Stalled clients

Refusing new requests when buffers are full lets whoever filled them keep everyone else out. Closing the largest holder
punishes one honest large request among many small stalled ones. So the connection that has held memory longest goes.

## What failed

I expected a removed user's open producer to get `FORBIDDEN`. It gets `OUTCOME_UNKNOWN` after 15 s: its record is queued
on cached metadata, and Kafka's client then only retries the refused metadata request. A new producer got `UNAVAILABLE`: it
waited for a producer id, and a denied topic showed only as the cause of a timeout. So any certificate from the authority
may have an id, and the appender looks at the cause.
