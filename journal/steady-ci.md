# A suite that fits four cores, and a CI that fails only broken work

**Problem.** CI failed two runs in five, and `go test ./...` failed on four cores after 21 minutes. About 21 tests drew a fresh seed, as did 13 properties of rapid.

Times are from four virtual cores of a shared machine. Compilers of low priority ran on them too, so a quiet machine is quicker.

## Where the time went

| part | CPU seconds at first | what helped |
|---|---|---|
| compiling, linking and vet, from an empty cache | 1,290 | nothing |
| real clusters | 2,030 | fewer at once, and costly variants only in the full suite |
| all other tests | 1,150, after a first cut of seeds | fewer seeds |

Four cores have 3,600 in 15 minutes, and the compiler takes a third. So removing waste could not be enough.

| `go test ./...` from an empty cache | time | CPU seconds |
|---|---|---|
| fewer seeds, six clusters a package in place of twelve, and about 25 tests left to the full suite | 17:43 | 3,760 |
| about 75 left to it, among them the roll to a made-up release, which compiles most of the program again | 16:06 | 3,250 |

After that, nine more tests went to the full suite, and three packages that mostly wait run 16 tests at once. Their gain is unknown, since the next run, of 18:16, met a busier machine: the same first compiles took 4:55, against 3:43.

The full suite has every test and seed that it had. The default one keeps the named tests of the six promises and the three failures, and a run of real processes under faults.

**Wrong guesses.**
- That each package's build of the program was the waste. It is only a link, of about 9 s of CPU.
- That the program starts slowly for one reason. A start costs 50 ms, and the clusters make 4,300, but no package's `init` stands out.
- That `TestRetiredSeriesLeaveLittleMemory` was flaky. It failed every time at that commit, for a real growth, and 72 of 72 runs after the fix were within 30 kB of each other.

**Left.** `default.pgo` makes `go test` compile the program's packages twice, which takes nearly two minutes here. Moving the file would cost every `go build` its 2%, and the README's first command has already compiled that copy.

## Seeds

A seed is a hash of the test's name and `TIDEMARK_SEED`. A flag lost, since `go test ./... -seed 7` fails in each package that lacks it.
The variable has a trap: Go's cache of results overlooks one that a package reads as it starts, so CI and `scripts/hunt` pass `-count=1`.
The product's own draws, such as jitter, and the order of goroutines are still not fixed.

## The hot shard's three tests

[They need a tenth of a core for each node](bugs/flaky-hot-shard-starved.md). Beside three other packages on four cores, two of them failed, one with 22 CPU seconds for its whole cluster. They also ran one after another before the rest of their package, which took 574 s of its 600.

| option | outcome |
|---|---|
| wait for longer while the nodes are starved | undone earlier, as less strict |
| a hidden flag that lowers the floor | not built: these nodes would need a floor near an idle node's CPU, and then readers could come with no load |
| leave them to the full suite, and run CI's simulations at a lower priority | chosen, with the tests unchanged |

On 32 cores the load reached 190, since each simulation starts a thread for each core. `.ci/exec` runs those packages under `nice`. Its gain was not measured.
Other programs that take most of the cores can still fail the three.

## Ports

The end-to-end tests already reserve theirs. The tests of the controller and of the write path's host took port 0, so another test's member could get the port of a killed one, and its peers' calls. No failure was traced to that. They reserve theirs too now.

## The race detector

The first whole run showed that the ruler's tests had not ended after 15 minutes under the race detector, where the limit is 20. `bubble.Test` confines such a process to one core, so `t.Parallel` gains nothing.
Each test of the ruler and of the store now has a process of its own there.

| under the race detector | in one process, on a busy machine | a process for each test, 12 at once |
|---|---|---|
| the ruler | stopped after 901 s | 153 s |
| the store | 624 s | 126 s |

The columns ran under different loads, so they overstate the gain. All of `.ci/run` then took 846 s on 32 cores.

That first run also found a test that read the simulated world without its lock. The next run of the same test had passed, so one clean run under the race detector shows little.

## Clusters get a quiet machine

CI then refused a commit for `TestACheckpointBeforeAStopLeavesLittleToReplay`. Under the race detector, beside 18 other packages, its shard changed its primary, and a checkpoint leaves such a shard out.
That test now waits. But each of the last runs had failed on another test of the real clock, so we changed what they share.

| option | outcome |
|---|---|
| run a failed test again | ruled out: that hides real faults |
| `nice` for the simulations, as before | did not prevent it. Compilers and linkers ran at full priority too |
| two lists of packages, one after the other | CI would no longer run the README's command |
| one `go test ./...`, in which `.ci/exec` makes clusters wait for the simulations, and run four packages at a time | chosen |

The load while clusters run fell from up to 190 to about 20, on 32 cores. The first two runs took 983 and 932 s, where the old order took 846 to 953. Neither had a failure of timing on the real clock.
The first found two tests that new features had outdated, and the second [a rare fault on the simulated clock](rules-last-rows.md#a-restart-at-the-instant-of-a-question). Two runs do not show that it is steady.

## A process that stalled itself

CI refused a commit for four tests of `write/host` under the race detector. Three had a deletion refused, since their gateway "has just been paused". In the fourth, an entry of 589 kB took 39 s to apply, and one of 70 bytes took 0.2 s.
The other stages had ended by about then, so the rule above could not have helped.

**Cause.** The detector reads each fresh page of its shadow memory, and then writes it. The read maps the shared page of zeros, so the write must interrupt every core that the process runs on, and wait for them. A virtual machine makes that dear.
The detector drops those pages again for each large allocation. The package's 90 parallel tests made 1.6 million faults, and 17% of their CPU on six cores was such waiting. CI ran 32 of them at once in one process, on 32 cores.

| a small C program, µs for a page | 1 thread | 2 | 4 | 6 |
|---|---|---|---|---|
| writes it | 2.1 | 2.5 | 3.4 | 3.3 |
| reads it, and then writes it | 4.3 | 29 | 27 | 32 |

| those 90 tests, one run each | cores | time | in the kernel | faults | the large entry | writes logged as slow |
|---|---|---|---|---|---|---|
| one process | 6 | 33 s | 47 s | 1.6 million | | |
| with `clear_shadow_mmap_threshold`, which keeps the pages | 6 | 37 s | 21 s | 0.5 million | | |
| one process | 28, busy | 45 s | 57 s | 1.5 million | 1.69 s | 189 |
| that option, and a process of four threads for each test, 12 at once: chosen | 28, busy | 50 s | 25 s | 1.3 million | 0.18 s | 55 |

**The 39 s did not come back**, and no idle machine of 32 cores was at hand. So the mechanism is measured, but that it explains all of that run is an inference. The cure does not depend on it:
no two tests share a process any more, and with it a collector, a scheduler or the detector's tables. The real clock's 17 packages also run last, alone. Their 486 tests passed in 147 s on six cores, 20 at once.

**Wrong guesses.** That `bubble.Test` had left the process on one thread: the scheduler's trace shows the number restored. That applying gives way too often: it takes 0.6 s alone, and the top of its profile is the detector.

## Tests that outlast a stall

We then ran those packages' tests on six crowded cores, and stopped each process from outside. Besides `store/moves`, which ran only unstopped, that was:

| stops | runs | tests that failed |
|---|---|---|
| 1 to 3 s, at a random moment and then about every 7 s | 2,122, under the detector | 23 |
| 50 to 400 ms, for about half of the time | 1,224 of all but `gather`, under the detector | 1 more |
| the same, for about four fifths of the time | 736 of the packages with no cluster, without it | 0 |

| what failed | cure |
|---|---|
| 12 tests with deletions in `write/host`, among them the three that CI failed, and two in `api`: the gateway rightly refuses after a pause | They send it again, for that refusal alone. One went to the simulated clock. |
| tests of the controller that gave a command or read the status during an election | They send it again if no controller leads, or wait for the status. |
| a leader must stay, or halt a push, but the stall had unseated it | They set the scene again. `suite.WatchStalls` must show the stall, so a leader that leaves without one fails at once. The push needs only to have reached all nodes. |
| a rebuild must begin within 60 s of changing leaders | It must begin within nine leaders, which is no more than fitted in that time. |
| a scan that a test holds up seemed slow, took all 64 cores for helpers, and blocked the next read | the simulated clock |
| a node tells of a failed sync only for two seconds | The test writes again until it is told. |
| an entry of 100,000 series timed out at each try | 50 entries |
| `TestNoPlanIsWrittenWhileAWitnessKnowsOfALaterOne`, once, on a slow disk | A fault of the product. Between a witness's beat and the next round, the planner wrote an empty version in place of the one that it should wait for. `MayPlan` now looks too. |

`write/host` cannot use the simulated clock, since it has real sockets and timers of the kernel. Running a failed test again stays ruled out.

Each changed test then passed 20 runs under such stops. We planted nine bugs in the fences, the hand-over, the move's retry, the shared scan and the recall, and the changed tests caught eight.
The ninth, a gateway that does not learn the fence of its own deletion, passes `TestADeletionIsNotOvertakenByItsGatewaysLast` in its old form too.

**Left.** `TestControllerIsReplaced` once ran out of its 60 s, when it was stopped again and again on a disk so busy that an election took up to 24 s.

## A search before the release

`go test -count=1 ./...` passed three times running, and none failed. The goal was ten, for which there was no time. The machine's load was mostly 100 to 200 on its 32 cores, and the other checks below ran beside these runs.
The product's packages were already compiled, and `-pgo=off` was set, so these times do not show that a first run ends within 15 minutes.

| commit | cores | time | CPU seconds | |
|---|---|---|---|---|
| 26333e0a | 4 | 12:59 | 2,770 | The tests themselves took 2,410. There was no browser, so the page's tests were skipped. |
| b5aa1302 | 3 | 18:54 | 2,700 | likewise, without vet, and with the copy of testify named below |
| 68f5d0f5 | 4 | 13:59 | 2,970 | with the browser |

The dearest packages of the first run, in CPU seconds, were `e2e/operate` (390), `e2e` (279), `read/gateway/engine` (152), `e2e/bucket` (149), `rules/ruler` (145) and `store` (139).

No test failed by chance in these runs either, on two to four cores:

| with `TIDEMARK_FULL=1` | runs |
|---|---|
| each package of `e2e`, and `bench/chaos`, `cli` and `web` | 2, but 3 of `e2e/rules` and 1 of `e2e/upgrade` |
| each test of real clusters in the new files on imports, promoted attributes and moves | 12 to 20 |
| the page's tests, and the newest stored folders | 3 and 10 |
| the 194 other tests that were new or changed since 18c4de80, but for those of `write/host`, and a dozen older ones, with a process for each run | 9,119 in all; the dearest only two or three times |

Passes say little about a failure in a hundred, so a copy of testify again logged how near each comparison came to its bound. Older tests that take over half a second gave too few values for that.

| test | finding | change |
|---|---|---|
| `TestACheckpointHasTheSeriesOfItsInstantThoughEntriesGoOn` | It needed eight checkpoints that take labels over. Its seed gave eight each time, and eight other seeds gave four to six. | It goes on until it has eight, and checks in each round that labels are taken over exactly when they may be. It passed with 16 seeds. A first try, with more rounds and fewer empty series, failed 6 of 12. |
| `TestOldSamplesLeaveTheDiskAndAreReadThroughTheCache` | It needs one wait for the bucket, and had as few as two, by the order of goroutines. | The bucket takes a simulated millisecond. |
| `TestAClusterThatHistogramsCrashedStarts` | One wait took 93 of its 150 s on two crowded cores, and 36 s when the test ran by itself there. | none; only the full suite has it |
| `TestThePageFindsAnUnknownMetricGraphsItAndZoomsIn` | The zoom's end was up to 15 s off, of 20. A step of 15 s and a pixel would explain 17. | none |
