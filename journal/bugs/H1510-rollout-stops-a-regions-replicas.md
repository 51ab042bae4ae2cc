# H1510: a Kubernetes rollout stopped all of a region's replicas of half the partitions

**Found by** a tester, a model, against a real API server.

**Cause.** The servers are one StatefulSet in each zone. Kubernetes rolls sets side by side, each from its highest pod down, and disruption budgets don't apply to that. The three highest pods were one slice.
The log nodes, one set in each region, had the same fault, for which the manual only advised applying one region at a time.

**Fix.** Every set has the strategy `OnDelete`, and `deploy/roll-out.sh` deletes one outdated pod at a time while all others of its role are ready. It decides each step from a fresh listing, so it can be stopped at any time.

| Option | Why not |
|---|---|
| One set for a region's servers | Its pods could not be tied to zones |
| Advise rolling one zone at a time | One `kubectl apply` would still do the harm |
| Replace a whole zone at once | It is far quicker at 1,500 servers, but leaves each partition without slack for that time. Not built |
| An operator | A new program to run, for one loop |

An outdated pod that isn't ready goes first, so that a bad image can be taken back. But only a lone one does: if a fault made all servers unready, the script would otherwise delete them all.

**Tests.** `KubernetesIT.noChangeRestartsAPodAndEachTurnsSlowStartOff` and `RollOutTest`.

**One run by hand,** against the API server and controller manager of Kubernetes 1.34.3, with no kubelet. A loop marked each new pod ready after 1.5 s. Applying a new image to all three regions restarted none of the 33 pods.
The script then replaced all of them in the right order, and the loop never saw more than one down.
