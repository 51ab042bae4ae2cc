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

## A slow donor

Timing out on silence kept a copy with a peer that trickles ([H2071](bugs/H2071-rebuild-stays-with-a-trickling-donor.md)). I built only the last option.

| Option | Verdict |
|---|---|
| A longest time for a step, or a lowest rate | It brings H1926 back on the server's own slow link |
| Send every slow step to a second peer, and take the first reply | It doubles the bytes on a link that is full |
| Leave the peer if one such trial arrives first | A trial has an empty queue, and so always beats the 48th chunk in another |
| **Compare the trial's rate with all that the slow peer has given meanwhile** | Chosen. Two connections on one full link get about the same, so a factor of four blames the peer |

The verdict is the server's and not one copy's, or each of its bases would have to find out anew.

## Busy donors

A copy passes over a peer that has refused it for 30 s, since that peer's disk may hang. But in a mass rebuild all donors refuse, and such a copy then read the log without a turn, and unpaced.
The lead came from reading, and `RebuildTest.aRebuildThatEveryPeerRefusesReadsTheLogOnlyInItsTurn` showed it. It now needs a `LogTurn`, and otherwise tries its peers again after their pause. It was not run on real processes.

## To and from the log

| Option | Verdict |
|---|---|
| A long timeout and a short idle limit, as pushes have | It closes idle connections too, so a quiet writer would shake hands for most writes |
| Halve `max.request.size` after a timeout | It is one final field for all leaders, and one batch may still be 16 MiB |
| **Credit moving bytes as Kafka's throttle time** | Chosen. Kafka's own check and disconnection stay |

A sender can't see bytes leave its socket's buffer, so those of a request's end must still arrive within the 2 s.

## Not done

A page of changes still has a fixed 4 s, and a scan's page 60 s. A donor still closes a connection whose replies have been backed up for 30 s. The log nodes' own replication is unchanged.
