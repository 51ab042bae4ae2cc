# H111: a gateway that reached no server stayed ready

**Found by** a tester, a model.

**How it showed.** Forty seconds after a gateway had lost its way to all other nodes, a read gave 503 and `/ready` gave 200.

**Cause.** Readiness asked only whether a routing map had ever arrived.

**Fix.** `ServerWatch` sends a get of no keys twice a second to the server that answered last. After 1.5 s of silence it asks three servers of each region, in turn.
The gateway is ready while any has answered within 10 s.

**Options.** The age of the control state grows while the controllers or the log are down, when reads still work. The state can also come from a controller, with
no server in reach. Real reads say nothing once a load balancer has stopped sending any.

**Left.** `tarn status` still shows a gateway as up if its port takes a connection.

**Test.** `ServerWatchTest`, which is of the new class. The tester's script no longer shows it. A real gateway stayed ready with all controllers and log nodes paused for 12 s, and not with all servers paused.
