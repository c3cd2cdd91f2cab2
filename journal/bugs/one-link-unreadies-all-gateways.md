# One broken link made all gateways unready, and the next clean stop blocked writes

**Found by** the model that kept the record of requests. With a node cut off from the leading controller, 245 of 245 probes of `/-/ready` failed. A clean stop of one of
that node's backups then made writes get 503 until it was back, because only a primary drops a backup.

[node-link-unreadies-gateways](node-link-unreadies-gateways.md) has the cause, the fix and the tests of both.

**Tests.** `TestAPrimaryThatIsMarkedDownCountsWhileItAnswers` and `TestAPrimaryThatCannotReachTheControllerIsReplaced`.
