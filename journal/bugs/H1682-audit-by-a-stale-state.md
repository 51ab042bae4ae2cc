# H1682: a controller reported a retired push's log as lost

**Found by** the simulation, in seed 1932, once other changes had altered what that seed draws. Release 0.5.0 has the same code.

**How it showed.** East heard nothing of the control log for 20 s. Another region retired a push and deleted its topic. East found the topic gone twice, and recorded a fault once it could. Nothing was lost.

**Cause.** The audit judged by the newest state that it had, and took two like findings for proof that this was new enough.

**Fix.** When a topic or its start is missing, the controller first catches up with the control log.

**Test.** That seed of `RandomSchedulesTest`.
