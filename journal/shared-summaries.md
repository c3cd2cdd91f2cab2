# What a shared summary costs, and what it saves

## The problem

The estate's rules differ mostly in a filter, so thousands share one summary of instants, grouped by `job` or `pod`. That summary stores no values. It is a list of
series, and every read walked all of it to find one service. In the slice `services` that walk was 38% of the nodes' CPU, and a rule took 20.6 ms from its summary and 2.2 without.
The rule since: **a read costs what it selects, and a summary is never slower than none.**

Figures are from an AMD EPYC with a load average of 50 to 100 on its 32 cores. Equal work varied by up to two times between processes, so comparisons within one process are the better guide.

## From a filter to its series

| step | before | now |
|---|---|---|
| the groups of one matcher | a map for each label, built again whenever 1/256 of the groups were new | a column of numbered values, which grows in place |
| the other matchers | decoded the labels of each candidate group | compare a value's number, or try each distinct value once |
| `pod=~"web-.*"` | tried every value | a range of the sorted values |
| `pod=~".*web.*"` | tried every value | tries every value once, and then only the new ones |
| the groups' strips and retired series | walked all | lists by group |

We did not merge sorted postings. The narrowest matcher has tens of groups and `cluster="a"` has thousands, and a look at a column costs the same whatever the other list's length.
The lists share one array. A slice for each group would take 24 bytes for 8 of content, and the collector would visit each.

`BenchmarkOneService`, µs a read on the node, three runs:

| | 2,000 services | 20,000 | ratio of the medians |
|---|---|---|---|
| by `job`, before | 62, 67, 79 | 574, 611, 658 | 9.2 |
| by `job`, now | 10.9, 11.0, 12.1 | 10.1, 10.4, 11.7 | 0.95 |
| by `pod`, before | 83, 86, 91 | 840, 1,023, 1,063 | 12 |
| by `pod`, now | 14.5, 14.7, 15.2 | 15.0, 15.2, 19.3 | 1.03 |

## The bottleneck moved to a wait

With the index, nodes spent 0.4 ms on a query of `services`, and the rules' median wait was still 19 ms. A burn rate over an hour, which does more work, took 4.6.
No profile showed it. The gateway's own timing did: a summary with 100 reads a second is hot, and its queries then share rounds that are 20 ms apart. That was built for
[a storm of ranges](storm.md), which share their steps. Rules ask for different milliseconds, and shared nothing but a frame. Such instants now join rounds from 1,000 a second.

In `services` at full size on four cores, with another seed, rules then had a median of 3.5 ms and a p99 of 21, against 19 and 40. These are single runs.
One client that sent 300 services' error ratios in turn cost the cluster 2.1, 2.2 and 2.3 ms a query at a tenth of the size, and 2.1, 2.8 and 2.8 at full size. Most of that is waking processes up.
With `exact=true`, which also skips the counting of demand, it was 1.8 to 2.0 and 2.2 to 3.2. So the summary and the store's own index are now about equal for a rule.

What is left has no peak. On the whole estate, with the index, a gateway spent 0.8 ms on a rule where the floor is 0.1. Parsing was a quarter of its handler, the reads a third, and a query sent
4.5 frames. Compiling regular expressions took about 0.25 cores over gateways and nodes, of 9 for all queries. We left that: Prometheus' parser compiles them itself, and has no hook for a cache.

## Summaries of instants

**Copies.** A query of four minutes ago earned "instants, 4m ago", and one of two minutes ago another list of the same series. One that was 45 to 75 s old earned a summary of its single time
at once, in case it came again. Now one window, `instants of the last 1h5m`, serves all of those and replaces the plain one. It costs the series that retired in that hour.
A ladder of spans would keep fewer, but each rung would need its own three misses, and would be a copy until the next was warm.

| slice `pods` at half size, MiB of both copies | with the index alone | now |
|---|---|---|
| instants of the present, or of the last hour | 355 | 378 |
| instants at a distance | 66 | 0 |
| fixed times | 25 | 3 |
| ranges | 118 | 102 |

**Credit.** The planner counted the samples in an instant's window as saved, although both paths read them. A rule over an hour got 6.6 times its due. It now counts only the finding of series,
so such summaries are the first to give way in a full budget.

**They still do not cost next to nothing.** Of request counters by `job`, one takes 5 to 14 bytes a series and copy. Grouped by `pod`, or not at all, it takes 120 to 570, and those are still 78% of this slice's summaries.
Most of that is labels, and the labels are all that it saves: about 1 µs for each series that a read returns. For one service's rule we could not tell it from the exact path, at 0.8 to 1.4 ms on the nodes either way.
For a join with a whole info metric it is some 50 ms, by estimate.

| option | why not |
|---|---|
| keep no list, read the store's index, and report the summary's path | It takes no memory, and is the exact path under another name. The planner gets the same result honestly once the budget is full |
| keep only the strips, and build labels from the store for each read | As slow as the exact path, and its filters need a second copy of the store's index |
| code the labels by column | A pod's name, uid and address are unique, so about half would remain (estimate), and each read would build labels again |

On the whole estate all summaries took 2.6 GB of over 90, so we stopped there.

## A wrong guess

We expected the walk to be all that made a summary slower than none. The shared rounds were a second cause. A third was the retention floor: under a window longer than the retention,
each sweep selected all of the metric's series for a summary that has no steps to repair.
