# TidemarkShardsShort was silent when two copies were lost at once

**Found by** the model that tested the operator's tools.

**How it showed.** With two of three nodes killed together, the alert's metric stayed 0, while `status` counted 16 short shards.

**Cause.** The metric counted a view's members, dead or alive, and a view that has lost two cannot change. `status` had a count of its own.

**Fix.** Both use `ClusterStatus.Short`. A scrape of a controller builds one status for it.

**Test.** `TestAlertsOfAnOutage`. It and the tests beside it make each of the 15 alerts fire from a real cause. They leave out the rules' `for`.
