# H482: any lag holds a server to one rebuild at a time

Fixed. `LateLogTest` has the test, which was expected to fail.

## Problem

A server reports strain whenever a replica lags by 2.5 to 10 s, and the controller then gives it one rebuild in place of four. That spares it nothing while its copies are at the budget's floor,
since the budget counts bytes. Small replicas then each wait for a round through the controller.

## How it was known

In [the drill](../crowded-drill.md), 32 servers had to take 34 replicas each, and took one every 2 s while lags reached 5 s. Their reports weren't recorded, so this cause is inferred from the code.
Those servers also shared one core, and plans had just been spaced out.

## Fix

Lag counts as strain only while copies run above the floor. With that change an earlier drill ended 1,068 rebuilds in time, against 1,202 without, in one run each.
**So this is not what slows the drill.** The targets' one core and the spacing of plans are the suspects that remain.
