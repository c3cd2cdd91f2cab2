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
