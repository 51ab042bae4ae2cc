# H932: a slow region's gateway fails writes, if other regions write the same keys

**Found by** a tester, a model, who tried to break the fix of [S615](S615-abandoned-write-lands-late.md). With links of 980 ms one way, 8 of 17 writes failed there, and none of 31 on 0.4.0.

**Cause,** by reading. A far batch needs up to four round trips, and the batch behind it then passes its 15 s.

**Open.** That fix is kept, since the lost writes were worse. No cure has been tried.

**Test.** None yet. The script is in `trials/bugs/`.
