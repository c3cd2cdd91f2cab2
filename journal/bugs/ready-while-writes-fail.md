# A gateway is ready while its writes fail (by design)

**Found by** the models that tested the operator's tools and kept the record of requests. With no controller and one node down, writes get 503 and `/-/ready` stays 200.

**Cause.** Readiness asks a primary only if the map has it down, and without a leader the map does not change.

**Why it stays.** Two promises conflict here. `/-/ready` should be 200 only while writes work, and queries must go on while every controller is down. The fault is in the shard, so every gateway sees it alike,
and the documented load balancer has one signal for both kinds of request. If that signal follows the writes, no gateway gets a query, just when an operator needs dashboards. A failed write is retried by its sender.
A second probe for queries would not help those who have followed the manual, since theirs is this one. So the queries are kept. `status` fails in this state.

**Why the writes cannot go on instead.** a and b could agree to stop confirming c's reads, and commit without it. With no controller, only their two disks would know that c is behind. Now let b fall silent, a restart, and c and the controllers return.

1. a and b took writes, and a's disk is from before them. The shard must wait for b.
2. No write came. a and c are whole, and must resume, since only one node is down.

a, c and the controllers have the same bytes in both, and each history has at most one lost disk. A gateway could tell them apart only while it lives. The controllers' record of the drop is what separates them today.
Nor would it end the conflict: with full disks, too, writes get 503 on every gateway and queries must go on.

**Settled.** Readiness now means that [no other gateway could do better](../outages.md). `TestAGatewayStepsAsideOnlyForABetterOne`.
