# With most nodes 10 to 60 s off, a query with no time missed acknowledged samples

**Found by** a model that tested doubts about earlier fixes.

**How it showed.** Two of three nodes were 45 s behind, and 20 of 20 queries lacked the sample that had just been written. Also, a gateway with a wrong clock and no writes refused all such queries.

**Cause.** The gateway took the nodes' time from a difference of 10 s, but asked the senders only from a minute. And with no writes it had no other witness.

**Fix.** `Keeper.Present` lets the freshest write decide from 10 s on. Samples come late and seldom early, so a clock that is before that write counts as four times as far from it.
With no write near either clock, the nodes are right unless a node on another machine shows the gateway's time. So one wrong gateway among three machines stops no query.

| option, reasoned and not built | why not |
|---|---|
| the clock of retention as a witness | It starts at the earliest machine's clock, and lags after downtime, so one slow machine would vouch for itself. |
| the leader's clock | It may share the wrong machine. |
| the gateway's time at any distance, if its writes agree | A backlog passes through the time of a gateway that booted with the time at which it had stopped. |

**What stays.** If every node on other machines is wrong alike, and no recent write is near the gateway's time, that looks like one wrong gateway, and the query is for the nodes' time.

**Test.** `TestThePresentIsInDoubtUnlessSendersBearTheNodesOut`.
