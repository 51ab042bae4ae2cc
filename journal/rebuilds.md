# Admitting rebuilds

## The problem

Servers pace their own copies, but the controller admitted rebuilds blindly. Reading its code showed three gaps; none
had been seen in a run. It ignored reported latency and lag. A server back with an empty disk copied everything without
being counted. And a replica that was up but never served kept its place for good.

## Options

None of the alternatives was measured.

| Question | Options | Choice |
|---|---|---|
| Who judges strain | The controller, from p99 and lag; or the server, which already does for its byte rate | The server. It reports one flag, so the thresholds exist once |
| What strain does | Stop admitting; or admit one at a time | One at a time. A region that is short of servers is always strained, and must still be able to grow. A partition with one replica left ignores it |
| An empty disk | Make its replicas wait for admission; or count them | Count them. Waiting would put the controller on the path of recovery |
| When a replica is stuck | After a fixed time; or after a time without progress | 2 min without another MiB on disk, since a sound copy of gigabytes can take far longer |

A replica is blamed only while another of its partition serves with little lag, or an outage of the log would condemn
them all. One that halted because the log lost records is never replaced, since dropping it would delete the evidence.
The planner is a pure function and would choose the broken server again, as the emptiest. So that server gets nothing
new for 10 min.

## What the scenarios showed

The figures are in [the manual](../docs/rebuilds.md).

- **Overload needs small servers.** A load generator is no match for servers on the same machine, so the scenario pins
  four of them to one core. They keep the threads and collector that they chose for many cores, which probably explains
  a p99 of 5 ms at low load. The rig is thus harsher than a real one-core server.
- **A quota didn't protect the neighbour.** The servers' core stayed saturated while nearly all reads were refused. The
  guess, not yet profiled, is that clients retry a refusal on other replicas, and that one refused part wastes the rest.
- **On a machine that others overload, copies sit at their floor** of 16 MiB/s, since any wait for a core counts as
  strain. That is as designed, but such a machine can't test the thresholds. They remain guesses.
