# What a gateway's evaluators allocate was not added up across queries

**Found by** the model that listed the known bugs from the journal.

**How it showed.** Each query was bounded, but many could each take an eighth of the gateway that no account showed. With 32 clients that asked for `count(ln(a + on (pod) a * k))`
over 4,800 brief series and 1,800 steps, a gateway of 256 MiB reached 265 MiB (one run, `GOMAXPROCS=16` on three busy cores).

**Cause.** Only the leaves' results were charged. Subqueries, joins and repeated uses of one leaf make points that no leaf has. Prometheus' engine also makes room for every step of each series, and counts only the points.

**Fix.** Before the engine runs, a query is charged for the two largest vectors that it can make, and is sliced if that is too much. One that cannot be sliced takes turns, or gets 422 if one vector is sure to reserve a quarter of `--memory`.
The same flood then reached 174 MiB. One of joins that multiply a histogram went from 235 to 187 MiB, and one over dense series from 190 to 215.

**Test.** `TestTheEnginesOwnPointsAreCharged`, `TestTheRoomThatTheEngineMakesForBriefSeriesIsCharged` and `TestHistogramsThatAJoinMultipliesAreCharged`.

**Attempts and guesses.** A first charge was a guess from raw samples and subqueries alone, capped at half of what the query had left.
The old peak of 1.35 times `--memory` did not recur: in one run of the six floods of `chaos --scale 0 --memory 256 --shards 64`, on three cores, the highest peak was 227 MiB.
The slow rise in soaks is not dealt with here.

**Cost.** Some large queries take turns, or are sliced, sooner.
