# An independent check of delayed markers, uneven timestamps and exemplars

The tester wrote none of that code. Every run used the real program, with three nodes on four shared cores.

## Pairs

| method | result |
|---|---|
| Two real Prometheus beside a reference, scraping every 3 s for five minutes, before and after the fix below. Targets failed for one or all, or left discovery. Replicas and nodes were killed, and links cut. | In over 11,000 comparisons a run, the summary or cached answer equalled the exact one. Increases were within 0.2% of the reference, and no counter reset. The first run showed one false blank. |
| Four random histories of 60 series with markers, uneven timestamps, unnamed streams, late delivery, 22 deletions and two restarts. Two ended in a backup and a restore. | No difference in 2,402 comparisons: between paths, with the same samples written at once, and of `dedup=false` with what was sent. |
| The model in `dedup` with 24,000 seeds, not 4,000 | Three tests fail, alike before and after the fix below. Five seeds are the listed torn scrapes. Seeds 19447, 18100 and 762 fail before delayed markers too. |

Seed 19447 is another torn scrape. Seed 18100 is now listed. In seed 762, with six replicas at five minutes, a standby's bucket shows while
a scrape is arriving. Its cause was not traced.

**The false blank.** A gap within a stream's jitter hid the standby's samples, but still counted as a hole when it had to refute a stale marker.
Of 1,000 single failed scrapes of a modelled cAdvisor at 15 s, so many blanked the series for good:

| rule | blanks |
|---|---|
| as it was | 110 |
| `succeededAt` asks `keepsPace` | 17 |
| a failure's window holds every stream's last gaps | 111 |
| both, which is what we kept | 1 |

**The changed tests.** The independent reference (`pairs_reference_test.go`) was not changed. The model only moves a marker to its shown time.
Two checks had become weaker, and are restored. The crossing test accepted any sample at a time when none was sent. And nothing counted
`dedup=false` after an import onto 0.3.0's data: it shows 122 for 81 scrapes, since the import is in two streams. That import was checked
only by reading and by the stored fixtures.

Four of six mutations passed the tests of `dedup` that were tried. Two of those now have tests: the bound of 20 s, and a marker's wait for an uneven stream.
Nothing was added for `leastJitter` or `earliestDelayed`.

## Exemplars

| method | result |
|---|---|
| 18 kinds of bad or odd exemplar in 1.0 and 2.0, bodies over 32 MiB, and OTLP batches with up to 122,880 exemplars | No sample was lost. |
| 13 queries and 12 OTLP points beside Prometheus | Equal but for five edge cases: no selector, an `le` attribute, no value, a time before retention, and a point with no recorded value. |
| 24,000 exemplars with retries and a deletion, under kills, a pause, restarts of everything and a wipe of each node in turn, before and after the fixes | None was missing, doubled or undeleted in 150 checks a run. No sample was lost. |
| A flood with 24 readers, on nodes of 512 MiB and a gateway of 256 MiB | The node that was sampled held 16 MiB of exemplars. Peak memory was 513 and 228 MiB. Queries got 200, 422 or 503, and every write 204. |
| tokens, retention, replica labels, OTLP processes that are set apart | as documented |

**Lost exemplars.** One replica's exemplar hid the other's with equal labels and value, at any distance in time. Of 13 acknowledged
over two hours, 1 was stored. Twins must now lie within five minutes, and all 13 are. Within that, two such events still count once, since
remote write does not say whether a target gave the time.

**A backlog.** Requests with 480,000 exemplars of one series, newest first, held up plain writes for up to 5 s, against 0.5 s for oldest first.
Each insertion copied a chunk, and each split of the first chunk moved the whole list. Now an entry's late exemplars are sorted, and merged
in one pass, which rewrites only the chunks that they fall in.

| `BenchmarkBacklog`, ms for 480,000; three alternating runs on a busy machine | oldest first | newest first | shuffled |
|---|---|---|---|
| one by one | 75; 92; 81 | 1,439; 1,312; 1,266 | 1,054; 1,060; 1,017 |
| a stable sort, and insertion into a growing copy (an earlier set of runs) | 89, 102, 74 | 368, 383, 371 | 1,062; 1,047; 1,037 |
| an unstable sort with no ties, and a merge | 75; 79; 71 | 112; 108; 98 | 406; 434; 370 |

The wait of other writes was not measured again.
