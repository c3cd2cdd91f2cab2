# A rule that moves here counts its history twice

**Found by** the model that tested clients. A Prometheus with an external label recorded `r`, which was 100. After the file had moved here, `sum(avg_over_time(r[1h]))` was 200 for an hour, and paged.

**Cause.** Remote write had added the label, and the rule here writes `r` without it. So a range holds two series. The manual's remedy, to give the rule that label, works for one Prometheus and for a pair.

**Fix.** The answer is right for what is stored, so `rules load` refuses the files and names the labels. For each range over a recorded metric, where the reader or the writer is new, it compares the series that the range holds with those that the rules would give.

| not chosen | why |
|---|---|
| giving the rule the labels by itself | With two Prometheus servers there is no one value, and other readers would be surprised. |
| checking in the gateway's `PUT` | That sees one file. The writer and its reader are often in two, so the first would be loaded, and recording, before the second is refused. |
| a backfill's own check | It evaluates every time of the range. One instant is enough to tell the labels. |
| evaluating the writer as it is written | `two = one * 1` would read the labelled history of `one`, and look right. So the writers that it reads are inlined. |

**What is left.** The API's routes do not check. A writer whose result is empty at the moment of the load passes.

**Test.** `TestARuleThatMovesHereIsRefusedUntilItHasItsHistorysLabels`.
