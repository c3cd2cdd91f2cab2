# A pair's reset counts once at any allowed skew

## The problem

The manual lets replicas' clocks differ by 10 s or an interval. [The last fix](bugs/pair-reset-counted-twice.md) looked 10 s past a fall.
With a scrape a minute and the standby 35 s ahead, an increase of 534 read 556,089.

The model of senders could not have found it: its clocks were all right, and it excused any fall for six scrapes after a reset. We added worlds with wrong clocks, in half of which
the target is down until the reset. Their oracle does not know the rule: shown values must be in the order in which they were read, in history and while samples arrive.
255 of 4,000 failed. Besides the script's case, a true reset switched the check for false ones off for five scrapes, since the stream then passed for a gauge.

## The rule

Take a value that was surely read before two replicas' samples, since it is over one skew older. From there to the later sample, passing the earlier one must add no fall.
It needs no later sample, so it holds at the newest scrape too, and a settled series stays settled. It replaces `precedesReset`.

0 of those 4,000 worlds fail now, and none of the next 16,000. The old model has lost its excuse.

## Gauges

A sample has no type. A gauge that dips where only one replica sees it has the samples of a counter under skew, so each rule hides some gauges' samples.
We gave the model's 4,000 worlds of faults four kinds of gauge, and counted the worlds with a hidden scrape. The first column counts one counter's history in the worlds with wrong clocks.

| a stream is a counter if | out of order | random walk | noise | sawtooth | steps |
|---|---|---|---|---|---|
| 0.5.0 | 159 | 12 | 8 | 9 | 9 |
| **each replica's fell at most once in ten scrapes** | 0 | 20 | 17 | 9 | 21 |
| the bold line, if the fall was to under half | 0 | 12 | 13 | 9 | 21 |
| the bold line, if the other replica has the fall too, or may yet | 0 | 19 | 15 | 9 | 13 |
| the bold line, but a fall that the later replica has already seen is allowed | 59 | 14 | 12 | 9 | 13 |

The third line would count a shallow reset twice, as of a counter that a restart sets from 1,000 to 990. The fourth looks ahead, which a settled series must not need.
A gauge lacks one sample beside a hole, where a counter gains its whole value, so we took the plainest line with no wrong counter.
A counter that resets twice in ten scrapes still passes for a gauge, which is a stated limit. A name that ends in `_total` would be a sign, but the function is not given names.

**Wrong guesses.** The first version asked only the candidate's own stream whether it was a gauge, and hid a scrape in 33 random walks. The second took a 0 in `up` for a fall, and hid true scrapes after outages.
We also thought of finding the order of reading with the fewest falls. That ties at the newest scrape, where the counter would then jump by its whole value.

## Beside 0.5.0

`dedup.Version` is 18, so turns and saved summaries are made again. A gateway's cache already has the nodes' releases in its key. No delayed marker moves, so copies still agree on when a series retires.

Each node answers by its own release's function. We ran both on the same worlds:

| of 4,000 worlds | the two differ in |
|---|---|
| real senders, and series that come and go | 0 |
| wrong clocks | 159, in each of which 0.5.0 shows a false reset |
| the four gauges | 14, 16, 1 and 17, at a change of replica |

So for counters a mixed cluster gives one answer wherever 0.5.0's is right. A gauge can differ by node beside a hole, and each answer is still over true samples, with no scrape twice.

**Not built.** New nodes could keep the old function until `upgrade finalize`. That keeps the false resets for longer, and then every turn and every summary of a pair must be dropped at once, on nodes that
hear of the level at different times. So answers would differ by node anyway. Using the new rule only for times after the upgrade avoids that, but leaves history wrong and keeps both functions for good.
