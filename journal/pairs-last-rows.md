# The last wrong answers of pairs and OTLP

Seven known issues had outlasted several fixes of single cases. Each got one more attempt, by a change of rule. A rule was kept only if no count of wrong worlds rose.
The commit "dedup, otlp: try other rules for the last wrong answers" has them all, and its tests print these tables with `-trials`. One rule was kept, and it does not end its row, so all seven stay listed.

An eighth, on the choice while 0.4.0 runs beside its successor, has gone with that mix. [What a mix with 0.5.0 answers](pair-reading-order.md#beside-050) is measured.

## A label that changes

Wrong worlds of 4,000. The first four columns want exactly one version at a time. The others want a series to show: a new one at once, one that only the standby has, and one whose newest sample is in a later request.

| rule | healthy, at once | one change and faults | four changes and faults | a paused vmagent | a new series | the standby's own | a later request |
|---|---|---|---|---|---|---|---|
| 0.5.0, on one shard | 0 | 0 | 24 | 216 | 0 | 0 | 0 |
| **a series lasts until a successor is next shown** | 0 | 0 | 24 | **1** | 0 | 0 | 0 |
| that, and any beginning near any replica's end is a handover | 0 | 0 | 13 | 1 | 0 | 0 | 0 |
| one choice for all of a kin | 0 | 0 | 0 | 0 | 2,066 | 4,000 | 1,825 |
| 0.5.0, on several shards | 3,999 | 730 | 1,725 | 3,333 | 0 | 0 | 0 |
| there, a beginning waits for a second sample, as an end does | 0 | 730 | 1,706 | 3,333 | 3,999 | 0 | 0 |

**A pause.** We had filed it with the quick changes, as a label that goes back. That was a wrong guess. The paused replica's early Y counted as the takeover, though the other's X was shown after it and had ended Y again.
Asking when a successor is next shown deletes `findTakeover`. On 30,000 worlds of four other kinds, the wrong ones went from 0, 4, 281 and 110 to 0, 4, 273 and 110.

What is left needs replicas in step, as vmagents can be. At 1 to 3 ms apart, 164 of 4,000 pauses were wrong, and 16 are. At the very same millisecond 3,222 are:
both versions then have a value at one time, and kin hide no value.

**Quick changes.** A wider handover halves them, and raised no count here. But it ends no row, and it makes every recovery from a failed scrape a handover. The store skips the search of a kin unless one scrape
both ends and begins a series, and would then search after each failure of each target. We did not time that. One choice for a kin ends them all, and hides what healthy pairs send every day.

**Several shards.** The old proof showed only that the old series' shard cannot decide alone. If the new series waits too, the two agree with no message between them.
But then every new series without an `instance` is missing until a second sample comes, and nothing in history is mended. Exchanging events between shards would give the first line. It stays unbuilt, since a write would wait for other shards.

## Sparse series

Wrong worlds of 4,000. In the sparse ones each replica misses one scrape in twenty. In the last three each has one sample: of the same scrape, of scrapes two to five apart, or hours apart.

| rule | real senders | every 20 to 60 min | every 2 h | every 6 to 24 h | a first scrape | only samples | only samples, hours apart |
|---|---|---|---|---|---|---|---|
| today | 9 | 7 | 1,984 | 3,619 | 0 | 4,000 | 0 |
| a lone sample's interval is 2 h | 9 | 11 | 0 | 3,239 | 0 | 4,000 | 0 |
| the reach is 25 h | 9 | 11 | 11 | 7 | 0 | 4,000 | 2,002 |
| with no gap, the interval is a minute | 9 | 111 | 3,943 | 3,985 | 830 | 1,082 | 0 |
| with no gap, it is 15 s | 9 | 119 | 3,984 | 3,996 | 1,893 | 268 | 0 |
| the target's `up` tells it | 9 | 6 | 0 | 3,235 | 0 | 0 | 0 |

**Over an hour.** The reach is our choice, so this is no limit. Both longer rules hide more scrapes of hourly jobs, where each replica has missed one. The long reach would also be loaded around every choice, and chosen again above the retention floor.

**Only samples.** Any shorter default counts the first scrape of every new series twice, at the longer intervals. `up` would end the row and raise no count, so this is no limit either.
That line is a model, which is simply given the interval. In the product `up` is mostly on another shard. Every new series of a pair would wait for a read there, and a late `up` would have to change other shards' summaries.
A hint from the gateway is no way round that, since the answer would depend on what that gateway had seen. Neither was built.

## OTLP

Wrong worlds of 200, on real shards.

**A process that is set apart.** Its label is a start time, which differs by instrument. We cut that time to a unit. Two to four processes have equal resources, and their second instrument begins up to 2 ms after the first.

| unit | forked within 50 ms: metrics do not match | processes share a series | started within a minute: do not match | share |
|---|---|---|---|---|
| today | 165 | 14 | 172 | 0 |
| 10 ms | 24 | 56 | 40 | 0 |
| 1 s | 0 | 141 | 1 | 4 |
| 1 min | 0 | 141 | 0 | 110 |

The test's start times are whole milliseconds, so some are equal today. Forked workers are the usual way to get equal resources, and a shared counter is wrong in every `rate`, where today only a ratio lacks a process.

**An old version in step with the new.** With no start times, two versions that shared the old one's last export pass for one process. We asked that they share its first export too.

| | an upgrade that overlaps | one process has both from its start | one process, whose two gauges both pause |
|---|---|---|---|
| today | 200 | 0 | 0 |
| the first export too | 0 | 0 | 82 |

That blanks live gauges to end a double count that lasts five minutes at most. We do not know which is commoner, and this is the closest of the calls. The row's other half, a backlog at times that only the bucket has, would stay either way.

## The proofs

Seventeen more rows claimed that no fix exists. We read each proof against its test, and asked whether both histories can happen, send the same bytes, and need different answers.
Sixteen hold, and are now [limits](../docs/guarantees.md#what-tidemark-cannot-tell).

**One does not: a torn first scrape.** Its proof is that the histogram may have gained the missing bucket just afterwards. In world 3189 of its test, the other replica had that bucket a scrape earlier.
Both replicas' scrapes are torn there. We let a bucket count as missed if the other replica has it only afterwards, and that mended none of the five worlds.
The search for torn scrapes also passes over buckets that no replica has yet, which we did not change. The row stays open.

Three hold only narrowly:

| row | why it holds | what could still shrink it |
|---|---|---|
| a stopped pair's last scrape | The manual promises that a healthy pair shows only the preferred replica. | Without that promise, the standby's newest sample could show and be withdrawn. Each of its scrapes would then be a rewrite. |
| two equal exemplars | A target can give exactly its scrapes' times. | An exemplar with no time of its own has that of a sample, which the table does not look at. |
| zeroed records before a restart | Records of samples leave no other trace. | [A lost record of a series](bugs/import-refuses-trailing-zeros.md) does. |
