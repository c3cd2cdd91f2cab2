# A gateway is ready while its writes fail (open)

**Found by** the models that tested the operator's tools and kept the record of requests. With no controller and one node down, writes get 503 and `/-/ready` stays 200.

**Cause.** Readiness asks a primary only if the map has it down, and without a leader the map does not change.

**Why it stays.** Two promises conflict here. `/-/ready` should be 200 only while writes work, and queries must go on while every controller is down. The fault is in the shard, so every gateway sees it alike,
and the documented load balancer has one signal for both kinds of request. If that signal follows the writes, no gateway gets a query, just when an operator needs dashboards. A failed write is retried by its sender.
Making the writes work would take a change of view without a controller. So the queries are kept. `status` fails in this state.

**Test.** `TestAGatewayWhoseWritesFailIsNotReady`, expected to fail.
