# A node that was given full shards does not let a large metric double

**Found by** the model that compared the documents with the promises, by which a steady metric may always double.

**How it shows.** A node gets shards that fill it to its series limit, and one metric of one job has over half of that. In the test, 860 of a rollout's 960 series are refused. The node that had the shards before takes them all.

**Cause.** A metric that has filled a node and is held back looks as still as a steady one. Only the ledger of a node that saw it grow knows which it is, and a ledger does not move with a shard. So the new node judges by size.

**Fix.** Trusting every size would let a runaway double at each move. So [nodes tell each other what they refuse](../series-counts.md), and an heir trusts the rest.

**Test.** `TestANodeThatGetsFullShardsLetsALargeMetricDouble`.
