# A drained gateway, a repeated rollback and a rejected push

A model that read the manual for the first time was misled three times ([manual.md](manual.md)). The manual was mended first, but each time the reader had expected the right thing.

## A drained region's gateway stayed ready

Its load balancer kept sending callers, and stopping the region then failed 250 of 794 reads. `/ready` answers two questions that had always had one answer: "does the node work?" and "should it get callers?".

| Option | Verdict |
|---|---|
| `/ready` fails whenever the region is drained | `roll-out.sh`, `systemctl restart` and `tarn local up` would wait for ever, the alert would fire, and a region's own Service on Kubernetes would lose all its endpoints |
| A new path for load balancers | Safe, but those who ask `/ready` would still be misled |
| Fail only if the control state shows another healthy region | That state stands still when the other two regions are lost, so the last region would turn its callers away |
| **`/ready` fails while a server of another healthy region with gateways answers. `/ready?ignore=drain` never does** | Chosen. Release 0.5.0 ignores the query, so one probe suits both releases |

The metric, systemd's report, `tarn status` and the Kubernetes probe all ignore the drain. The cost is an upgrade step: a load balancer with only one region's gateways must add the query. A gateway asks the
other region's servers and not its gateways, since a firewall may hide those. So it doesn't notice if they alone are all down. Open connections stay, and are served.

## A repeated `rollback --to` failed

A rollback renumbers its target, so the second run named a number that was gone.

| Option | Verdict |
|---|---|
| Compare with the number under which the rows were first served | It needs no new field, but fails for a target that a rollback made, and takes a repeat with another cut for the same version |
| The controller accepts the command, and changes nothing | A command of 0.5.0 would then wait five minutes for a new number |
| **A version lists its last eight numbers, and the client only waits if one is named** | Chosen. No controller confirms that, so the client first proves its state current |

A retry that comes after a newer push or patch still fails, and must. A rollback that a controller of 0.5.0 decided has no list, so its retry fails as before.

## A rejected push cost a good one

With `--keep 3`, the nights A, B and a bad one, a rollback, and then C, Tarn kept the bad night and gave up A. Now the pushes that rollbacks can reach come first. The version that has just been replaced ranks with
them, since lagging replicas still serve it. A rejected push stays while there is room, so `--to` can undo a mistaken rollback. The push that the bad night displaced when it arrived is still lost, since nobody knew then.

From format 4 on only results reach the log, so neither rule needs a new format. The simulation's `WayBack` now demands the older good push, and its user runs a rollback by name twice.
