# A review of the design

A model that wrote none of the code read it and asked: would a new engineer know where each thing lives and what it may touch, and
can the tests fail? The reviewer's judgements are model-made. The machine was shared, and the code was changing meanwhile.

## What was read

All Go source outside tests, in `cmd`, `internal` and `e2e/rig`, and then the changes to the product that landed during the review, up to 22637c1. Of the
tests: those named for the promises and the three named failures, the chaos judge, and the store's tests of damage. The other tests
were judged only by planting bugs. The status page's JavaScript and `scripts` were read, and `deploy` only searched.

Tools added: `deadcode` with and without tests, a search by type for exported names that only tests use, a search for repeated
passages, and the linter's limits on a function's length.

## One real bug

`Shard.Apply` could acknowledge a sample that it had dropped. A late sample that met a damaged file set the shard's error, and the next
late sample of the same entry overwrote that error with nil. It takes damage on disk and a backlog in one entry.
`TestABacklogSentOverDamageStopsTheShard` failed before the fix (229beb9).

Reading is a weak way to find wrong answers. The reviewer read `engine/slices.go` and found none, and another model then found
two in sliced ranges (d39bffa).

## Can the tests fail?

Sixteen bugs were planted, one at a time, in a copy of the tree. Each was first shown to the end-to-end test named for what it breaks.

| planted bug | the named test | otherwise caught by |
|---|---|---|
| a node writes no log | `Durable` failed | |
| a write is acknowledged before its second copy | `Durable` **passed** | `write/sim`, and now `DurableWithoutTheLastNodesDisk` |
| a restarted replica trusts its disk | `Durable` **passed** | `write/sim` only |
| the log is not synced | not run, since a killed process loses no page cache | `write/wal`, `write/host` |
| a summary answers for only some shards | `Whole` and `HalfPush` failed | |
| a dead shard is left out of an answer | `Whole` failed | |
| a summary answers before it covers the range | `Whole` **passed**, `YoungSummary` failed | |
| the cache lends steps to a young summary | `YoungSummary` failed | |
| the cache is not checked against writes | `SameAnswer` failed | |
| a summary ignores late samples | `SameAnswer` failed | |
| a member goes back to an older plan | `Versioned` **passed** | `plan/adopt`, and now `VersionedWithNobodyToAsk` |
| a query fails while its summary is swapped | `Uninterrupted` **passed** | now `UninterruptedByASummaryThatIsNotWarm` |
| misses are counted for each gateway alone | `Adaptive` failed | |
| the read rule ignores versions | `HalfPush` **passed** | `read/gather` |
| the storm's gate lets all through | `MissStorm` **passed** | `read/engine` |
| the planner thrashes | `MissStorm` failed | |

So some test caught each, but seven got past a test named for them. Mostly the cause is the same: a healthy peer, or a second
safeguard, repairs the breach before a client can see it. `e2e/promises_alone_test.go` takes the peer away for three of them. No
existing test was changed. For the rest, the tests of the package are the guard, and the end-to-end tests alone are not enough.

The chaos judge had a like gap: a write that was never acknowledged was no finding at all. Now it is one after three minutes.
`cluster`, `cluster/fence`, `backup/export` and `plan/demand` had no test of their own. Each has some now, which failed with planted bugs.

Ten more bugs were planted in the newest code: slices, the exchange, leaves of samples, a stopping node's wait and the count of an
absence. Six were caught. Two were not, and `engine/unfinished_test.go` now catches both: an unfinished load that keeps steps which a late
write has touched, and one position for slices from two epochs. By reading, the other two change no right answer: a later slice can report only
writes that are concurrent with the query, and the read rule over all slices follows from the rule in each and their one source.

## Found and mended

| found | mend |
|---|---|
| No import ran the wrong way, but nothing kept a gateway's read packages from a node's, or the product from what is only for tests. | More rules in `internal/layers_test.go`. |
| Five readers of `/metrics`, and three decoders of an answer's series. | `bench/client`: `Metrics` and `Series`. |
| The soak dealt its faults with a copy of the schedule's code. | One `deal`. The faults dealt for seeds 0 to 49, at eight lengths, hash the same before and after. |
| Waking a loop was written seven times, and a sleep that a context ends five. | `pulse.Wake` and `pulse.Sleep`. |
| A log position was encoded, and live gateways were counted, in several places. | `Position.Append`, `ReadPosition`, `Map.CountLive`. |
| The store framed an exported manifest by hand, and had a method that only tests called. | `wire.Seal`, and `export_test.go`. |
| `route/request.go`, `engine/engine.go`, `gather/round.go`, `gather/leaves.go` and `member/agent.go` each had several jobs. | Split, the last four by those who were working in them. |
| `serve/worker.go` joined the line of long reads in two places. | `joinIfLong`. |
| The planner added budgets field by field, and the kernel had its own arithmetic operators. | `Budget.Plus` and `Minus`, and `split.Arithmetic`. |
| `leaf.Op.KeepsSeries` and `api.Server.SendData` had no caller. | Removed. |
| `tidemark status` printed 0 for an unknown plan version, and took a proxy's 502 for a failure of the command. | It prints `?`, and exits as for a gateway that it cannot reach. |

`deadcode` found nothing once tests count, and no flag or field is unused. No comment keeps a diary. The longest file had 415 lines.

## Left, and why

| what | why |
|---|---|
| `read/oracle` and `bench/oracle` both run Prometheus' engine. | The checker must share no code with what it checks. The test of imports says so. |
| The soak is several `Soak > 0` branches in `bench/chaos`. | A type for it would be longer than the branches. |
| `role/node` and `role/gateway` open alike. | It is three calls each. |
| The hidden flags `--test-halt-at`, `--test-halt-nodes`, `--test-backfill`, `--test-checkpoint-every` and `--no-cache` are hooks for tests in the product. | The named failures are tested on the real program, and a push cannot be stopped halfway from outside. |
| `tidemark` links the benchmark's generator. | `up --demo` sends its workload. |
| Three codecs each have a helper for decimal scaling. | They are separate formats, and one's change must not move another. |
| `scan.Into`, `plan.Window.Stored`, `partial.Steps.Reset` and `shardapi.Request.Decode` have only tests for callers. | They are a few lines each, and tests share them. |
| `read/column` repeats some of the kernel's functions of one value, and its `countValues` nests deeply. | No time was left to move hot loops and measure them. Both are compared with Prometheus' engine. |
| Matching labels to matchers is a loop in `store/index`, `plan/summary` and `read/gather`. | Eight lines, and a gateway may not import the store. |
| `fan` and `kernel` each keep state in a package variable. | One counts the process's cores, and the other is a pure memo. |
| `kernel.windowOf` is long. | It is one case for each of PromQL's functions. |
| 19 metrics, most of the engine's cache and of a node's reads, are in no page or dashboard. | Each has its help text on `/metrics`. |
| `backup`, `role/gateway`, `role/local` and several packages of `bench` have no test of their own. | They assemble other packages, and the end-to-end tests run them as processes. |
