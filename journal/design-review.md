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
| a write is acknowledged before its second copy | `Durable` **passed** | `write/sim`, and now `Durable/WithoutTheLastNodesDisk` |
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

# A second review, of the changes since 0.1.0

Another model that wrote none of the code read the changes from a8b5b9d to about fcdd263, looking first for lost samples and wrong answers.

It read copying, deletion, pairs, selection and the reader in `store`; catch-up and the series limit in `write/host`; views and leases in `write/replica`;
most of `write/route` and `plan/summary`; `assign/readers.go`; retention and hearing in the leader; and patches in `engine`, `cache`, `serve` and `gather`.
It did not read the block and head codecs, the sieve and sketches, `sched`, `rpc`, the planner, OTLP, backup or the status page.

## Two wrong answers, both where features cross

| what | why no test saw it | mend |
|---|---|---|
| A deleted series of a pair came back. The standby's newest samples are held in the pair's state and not in the store, and were stored when the series retired. | The deletion tests had no pairs. | A deletion drops what is held in its range, and lets either replica fill the hole. 6d0ca25, `TestADeletionTakesWhatAStandbyHolds`. |
| After a copy, a read missed the later samples of a series that had retired, returned and retired again. A query reads a retired series only within its newest listing, and takes the last file to have that. Files without holdings, which is all of 0.1.0's, claim the same entries, so a copy could put an older one last. | The model's reads never used `ForOneRead`, as queries do, and no random copy had short lives without holdings. | A listing bounds a read only if no earlier file shares entries with its own, and a copy passes that doubt on. 2e3e113, `TestACopyOfFilesWithoutHoldingsKeepsEveryLife`. |

The model now checks those handles too (fcdd263). `TestCopiesMatchTheModelWithShortLivesAndNoHoldings` failed 6 of 60 seeds with the reader's half of
the mend taken out, and none of 200 with it. The price, not measured, is that a retired series in 0.1.0's files is looked for in every file of the query's range.

Two other mends were not built. Sorting files better cannot work, because their order is what is unknown. Copying such shards whole would make every
catch-up a full copy for one retention period after the upgrade.

## The upgrade, on real processes

0.1.0 ran its demo for a minute with 4 nodes, 3 controllers and 90 days' retention, and was stopped with one node paused and then killed. The new build
was ready after 2 s with no flag for retention. It kept the 90 days and the plan, and gave the same 40 s of raw samples for 11,341 series. This was one run.

## Left, and why

| what | why |
|---|---|
| A deletion finds series by their stored samples. If all that a series has in the range is held by a standby, that is stored later. | It is a scrape interval's worth, looks like a late write, and a second deletion takes it. From reading only. |
| A deletion that the gateway sends again has no identity. A first try that reached the same primary very late would take samples written since. | It needs a frame to outlive its connection and the retry. From reading only. |
| `duplicates` lists 54 pairs. Those outside tests are imports, constants, small shapes, an unrolled loop, and `toFloat` in `head` and `block`. | The two have different scales, and are separate formats. |
| `deadcode` with tests lists `roster.count` and `roster.key`. | They satisfy the constraint of the generic index. |
| `scan.Into` and `demand.Windows` have only tests for callers. | They are short, and tests share them. |

The longest changed file in `internal` has 400 lines. A search for constants, hidden flags and environment variables found no new switch that is off.

# A third review, of the changes from 4cd3963 to bb3f16f

A further model that wrote none of the code read the difference outside tests, once, and mostly without the unchanged code around it.

It read all of it in `read`, `plan/summary`, `store`, `write`, `api`, `backup`, `cluster`, `role`, `sched`, `rpc` and `wire`, and nearly all in the rest of `plan`.
It did not read `bench`, `cli`, `yield`, the tests or the user docs. It did not work through the bit arithmetic of the block and gzip codecs, the planner's
policy, or the choice of a pair's writer. It started no cluster.

| found | why no test saw it | mend |
|---|---|---|
| A wrong answer. Shards matched a join's keys by 64 bits, where Prometheus compares the labels. A pod with no info took that of another, and a sum was 11 for 1. | Random names do not collide. Two that do took a second to construct. | 96 bits, so a key takes 16 bytes in place of 12. What that costs was not measured. 17522e3, **whose message is that of another change**. `TestAJoinTellsApartKeysThatPrometheusHashesAlike`. |
| A panic. A query whose client hung up just as its home answered looked for its demand in sources that such an answer lacks. | No test ended a context at that instant. | 85b22bb, `TestAClientMayHangUpAsItsHomeAnswers`. |
| A data race on the slice of a shared scan's part. Only its capacity was read, which does not change. | The test of sharing has one core, and CI has no race detector. | 3166b81. With eight cores and `-race`, that test fails before it and passes after. |
| A test wrote to the map that its nodes were reading, which can end the test program. | They did not read its members before `standby.go`. | It copies the map. |
| The tests of `serve` once ended with a worker on the process' cores. | A helper of `fan` may outlast its loop, and did after 6 of 300 large reads under load. The read's own workers never did. | f7683ea gives each test's node its own cores. The failure itself did not recur in 2,500 runs of the old tests, so this is its likely cause and not a proven one. |

More seeds than CI tries found no wrong value: 600 at the live edge, 300 of summaries, 60 of scans, 12 of the store, 600 of replication and 400 of `TestGatewaysCrossed`.

## Left, and why

| what | why |
|---|---|
| Four of those 400 crossings differ from Prometheus in an annotation: twice its position, once the times in its text, and once a warning about mixed histograms is missing. They are `-first-seed` 777396, 777303, 777090 and 777078. | The values are right. The first three fail at 4cd3963 too, and the last passed there in one run. |
| With three zones, a shard has four members between the joins of its first two readers. If the zone with two is lost then, its writes stop until one is back. | No choice of zones avoids that, so both would have to join in one view. That changes the protocol, which knows no zones. A move has the same window. |
| `deadcode` without tests now also lists `scan.Series`, and two methods of `bench/fleet`. | Tests call them. |

`duplicates` lists 90 pairs that the change added. Of the 60 largest, those outside tests are imports, constants, metrics, an unrolled loop and two small shapes.
No design that lost its race was found in the code, and every hash in the journal is on the main branch.
