# Canaries and kept versions

## The problem

A bad push that was noticed two nights later could not be undone, and a push could only be tried in all regions at once.
Sessions move between regions, and a session's version never goes down.

## Options

| Option | Why not, or why |
|---|---|
| A current version for each region, and only the canary's region loads it | A session that saw it would fail elsewhere, and losing that region would strand it |
| Clients choose by their own region | Servers' replies name the current version, so every reply would need the caller's region |
| **The canary has the next number, all regions hold it, and one region's servers call it current** | Chosen. A session reads it anywhere, by the rule that already carries a session through a swap |

An abort is a rollback: the old base gets a number above the canary's, in all regions. Giving it back its old number would send
sessions backward. A restored version moves to the end of the list instead of being copied, so an aborted canary costs no kept
version.

A plain rollback goes to what was served before the current base *first* was. Each version records that base, and a rollback
inherits it. Going to the previous number would, with more than two kept, bring back the push that had just been rejected.

A forgotten canary is aborted by the next activation. Refusing that push instead would let a person's oversight stop the
nightly job.

A held push is read under a negative version number, through the same read path. That needed no new request on the wire.

A version's age is counted in the controllers' heartbeats. They are never early, so a lost region retires a version late.

A read that failed over into the canary's region was moved to the canary, since that region's servers call it current. The client
alone can't tell that from a swap that it hasn't heard of. So a request says whether it comes from another region, in one bit.
