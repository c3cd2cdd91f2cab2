# Deletions in a row starved the writes of a distant gateway

**Found by** the model that tested replication. With 50 deletions a second that matched nothing, writes at a gateway 10 ms away waited up to 15 s, and some got 503. It was a regression of [failed-delete-strikes-later](failed-delete-strikes-later.md).

**Cause.** A write had to name the very last deletion, and learned of it a round trip late.

**Fix.** A copy of a shard remembers its last 8 KiB of deletions. A primary stamps a write with the present fence if none of those since the write's own selects any of its series, and tells the gateway.
Replicas follow the stamp, so they need not agree on what they remember. In the script the longest write takes 0.1 s.

**What lost.** Holding deletions back after a write has been fenced. Every deletion beside steady writes would wait.

**Test.** `TestDeletionsOfOtherSeriesHoldUpNoWrite` in internal/write/host.

**Cost.** Two atomic loads for each entry. After a deletion, each gateway's first entry for a shard is decoded once more and matched.
