# Transfers time out on silence

H1925 and H1926 were one mistake. A fixed time for a large message makes a slow link carry bytes that are then thrown away, and the retry keeps it slow. Their entries in `bugs/` have the numbers.
I built only the chosen options. The others lost by reasoning.

## Between servers

| Option | Verdict |
|---|---|
| Count from the last bytes of the request's own reply | Replies share a connection, so one that waits its turn looks silent |
| Count from any bytes on the connection | A request that hangs in the peer waits for as long as others flow |
| **Count from the bytes of any large reply that was asked for within one timeout of it** | Chosen. Only finitely many replies qualify |
| Halve the steps under way at each timeout | It learns by wasting a window, and still fails where one chunk needs over 6 s |

A server's poll of its leader keeps its fixed time. That follower has the log to turn to, and a leader that trickles would keep it stale.

## To and from the log

| Option | Verdict |
|---|---|
| A long timeout and a short idle limit, as pushes have | It closes idle connections too, so a quiet writer would shake hands for most writes |
| Halve `max.request.size` after a timeout | It is one final field for all leaders, and one batch may still be 16 MiB |
| **Credit moving bytes as Kafka's throttle time** | Chosen. Kafka's own check and disconnection stay |

A sender can't see bytes leave its socket's buffer, so those of a request's end must still arrive within the 2 s.

## Not done

A page of changes still has a fixed 4 s, and a scan's page 60 s. A donor still closes a connection whose replies have been backed up for 30 s. The log nodes' own replication is unchanged.
