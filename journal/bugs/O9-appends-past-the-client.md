# O9: a writer could append past the client, and a gateway had a node's rights

**Found by** a tester, a model, by reading.

**How it showed.** A user's certificate lets it append to its datasets' topics with Kafka's own producer. It could go on writing to a dataset that
took no writes, fill a sealed push's topic, which no controller aborts, spoil a checkpoint, and send the heartbeats by which values expire. A gateway's key,
which sits nearest to the users, could read and write the control log, and trim or delete any topic.

**Cause.** Only the client kept those rules, and certificates told nodes from users but not one node from another.

**Fix.** The leader checks each append of a user (`UserAppends`). It refuses writes to a dataset that takes none, blocks of a sealed push or
a checkpoint, any record with a limit for expiry, and compressed batches, which would hide those. A plain heartbeat is still taken, since `tarn cut` is
one. A gateway's certificate is marked, and counts as a user with all rights. On Kubernetes its pods get only gateways' keys.

**Options.** A unit of its own in the certificate, or a list in `access.json`, would be refused by nodes of earlier releases, so the mark is the
length of the credential. The cluster file's roles would miss a gateway that was added since a node started. A gateway can't have less than all
datasets: its users show passwords, which no other node sees.

**Write quotas (release 0.4.0).** One writer could still use the log's room up, and all datasets' writes were then refused. Now:

- With no setting, a stream that takes eight times the room that is left is refused alone. `BoundsTest.oneWriterLeavesTheOthersRoomInTheLog` was expected to fail until then.
- `--log-bytes` is judged by a controller from the sizes that it already fetched each second, and is enforced like any other refusal of a dataset.
- `--write-bytes-per-second` is enforced by the leader before it appends (`WriteRates`), so Kafka's own producer can't pass it. `LogShareIT` shows it.

The rate holds for each log node, as the reads' quota does for each server. A total that is divided by the partitions would refuse a hot partition of a dataset that is
far within its quota. Kafka's own quotas are by user and not by topic, and delay a whole connection, with the other datasets on it.

**A push that fills the log** had every running push of all datasets aborted with it. Now the pushes that together take under an eighth of the largest go on, unless the disk is still full 5 s later.
`BoundsTest.aPushThatFillsTheLogTakesNoSmallOneWithIt` shows it. It was not run on a real disk.

**Left.** Pushes have no rate that the log enforces, which would be a new quota. A plain cluster has no users, so there a program that appends past the client is held to the rate, but not to the share.

**Cost.** On a secure cluster the leader parses each user's record of a dataset with a time to live. That was not timed.

**Test.** `SecurityIT.onlyAServersHeartbeatExpiresValues` and `aGatewayCantActAsAnotherNode`, which fail without the fix, and `UserAppendsTest`.

**A gateway's older certificate (release 0.4.0).** A node now also takes a certificate for a gateway's if its own cluster file gives that name the role. Gateways that were added later have the mark, so
the two rules together miss only an old gateway that the file leaves out. Refusing to start with such a certificate would not have taken the rights from its key. `OldGatewayTest` shows it.

**What is left of that.** A certificate from before release 0.3.0, of a gateway that a node's cluster file leaves out, has the same form as that of a server which has yet to join, and which no file need list either. Refusing
such names would refuse new servers, and letting them only check in would let the gateway's key enrol as one. So no node can tell those that exist apart. A reviewer rightly noted that new servers' certificates could carry a mark, and nodes could then refuse unmarked strangers. That was not built: servers' certificates of 0.3.0 and 0.4.0 are unmarked too, and the runbook adds servers without changing other nodes' files. So an upgraded node would cut off such servers in the middle of a rolling upgrade, unless all had been renewed first.
A rotation of the authority withdraws the old certificate.

**Closed in 0.6.0.** Every node's certificate now states its role, by a last byte of the credential that earlier releases pass over. Format 6 waits until each node's check-in says that its own does. A node that has heard of
format 6 treats an unmarked certificate as withdrawn, and notes that on its disk for its next start.

A node with an empty or old folder lacks that note, and at first accepted such a certificate until it reached a controller. Now a renewed node presumes the strict rule for its callers at each start, and only a controller that has read the log can lift that.
Its own calls are spared, since it must reach a controller that may not be renewed yet. The price is that a cluster which restarts whole in the middle of a renewal waits for the renewal's end. `EnrolmentTest` failed before.

| Option | Why not |
|---|---|
| A node is strict once its own certificate is marked | It needs no state, but cuts the others off in the middle of a renewal |
| A flag in `access.json` | Nothing would make sure that all nodes were renewed first |
| The controller looks at its callers' certificates | Gateways and standby controllers don't call it |

My first version made only the node's own keyring strict. Kafka's connections have a second one, so log nodes would have kept their old connections open while the authorizer denied all that came over them. I found that by reading, before any run.
Gateways could not check in on a secure cluster at all, and now may.

`OldGatewayTest.afterTheUpgradeNoUnmarkedCertificateHasAnyRights` replaces the expected failure. `SecureUpgradeIT` tries a key of 0.5.0 at every node before and after the renewal, and `UpgradeTest` has the wait.
