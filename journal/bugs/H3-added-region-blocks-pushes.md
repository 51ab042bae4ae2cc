# H3: adding a region blocked pushes, and read as done too early

**Found by** a tester, a model: report members.md, finds 5 and 6.

**How it showed.** Until the new region's log node had started, no push began and no dataset was made.
`tarn_controller_topics_moving` was 0 while the last copies still moved.

**Cause.** New topics named brokers that Kafka had never seen. A move counted only while a partition had more copies than regions.

**Fix.** `Brokers` holds only brokers that Kafka knows, and makes no topic in fewer than three regions. Each region's active
controller counts at least 1 until it has seen, for the recorded members, every log node joined, the right voters, no running move and
no misplaced copy.

**Wrong guess.** The first version had only the controller on duty do that. The metric then fell to 0 whenever that one was lost.

**Cost.** Each active controller describes all topics once at the start of its term, and asks every 2 s during a change.

**Test.** `LostDuringChangeIT`, `MovesTest`. `MovesTest` failed with the old placing put back.
The tester's scripts, also with `MEGABYTES=400`, no longer show it.
