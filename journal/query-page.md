# The query page

The page could not find a metric or zoom, and its readout kept seven digits. It now embeds codemirror-promql and uPlot.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| what is built | Only the two libraries, from a lock file. CI rebuilds and compares them. They are 514 kB, or 179 kB with gzip. | One bundle with our code: every edit would need Node.js. |
| completion's client | Ours. It sends the graph's range, the other matchers and a limit of 10,000, and over that limit has the gateway filter by the typed word. | The library's sends no limit, its cache drops the matchers, and it leaves dotted names unquoted. |
| the editor's styles | A nonce in the page's policy. | `unsafe-inline` would loosen the policy for all. |
| the axis of values | Ours; uPlot gets heights from 0 to 1. | uPlot picks ticks from a fixed table of sizes, and samples span all of float64. |
| the line under the pointer | Traced on a second canvas. | uPlot's focus draws all lines again. |
| a week's last minutes | Steps of 5 minutes, on round times, and one more query for the end itself. | A last step in the future makes a rate dip. Steps that end at any second share no dashboard's summary. |
| a crash | The process says so: its lock file has a length while it serves. | A recent start alone would flag every rollout. |
| a query's cost | The time of all cores that replies report, and the gateway's merging, evaluating and encoding. | Its wait ranks the victims of an overload first. The slowest node's time hides a query that is wide. |

The options that were not chosen were judged from the libraries' sources and by reasoning, and not built.

## Times

Headless Chromium with no GPU shared four cores with `up --demo`, on a machine with a load of about 80. Both pages asked one gateway, alternately, three times each.
The first figure runs from the click to the drawn graph, with the query. The second is the mean of 30 moves of the pointer, and cannot fall below a frame of 16 ms.

| result | old, ms | new, ms | a move, old | a move, new |
|---|---|---|---|---|
| 1 series, an hour | 52, 70, 62 | 73, 48, 69 | 15 to 16 | 16 to 17 |
| 200 series, an hour | 101, 104, 118 | 177, 137, 151 | 22 to 24 | 16 |
| 200 series, a week | 333, 280, 312 | 544, 668, 417 | 57 to 71 | 17 to 23 |
| 5,000 series, an hour | not offered | 1,398, 1,355, 1,474 | | 20 to 22 |

So pointing is faster, and the first drawing slower. The new page also lays out a legend of 100 rows, and a week has twice the steps.
A first completion among 1,300 metrics or 30,000 values took 180 to 194 ms, of which the editor waits 100 for another key.

## What went wrong

- A dot for each point with no neighbour was not enough. A metric of one minute had two points under "7 days", and they made a line a tenth of a pixel long. Only a screenshot showed it. Now every stretch shorter than a dot gets one.
- With twice the steps, a week of 5,000 series no longer fitted a small gateway's memory for one query. The error advises a longer step, which the page could not give. It now has that choice.

## Tenants, spikes and browsing

The above was written beside 0.4.0, and merged after 0.5.0. A trial as a new user had found more to mend by then.

**A wrong answer.** The page showed one tenant's answer under another's address. It did not follow `tenant` in a link, and a bound token's link named no tenant, so
an operator who opened that link got the default tenant's answer. The rule now is that every link names its tenant, and every request sends that name.

| question | chosen | not chosen, and why |
|---|---|---|
| how the page learns its token's tenants | The gateway writes them into `index.html`. | `GET tenants` needs every shard, and leaves out a tenant with only history. |
| the default tenant in a link | It is named too, so links of a cluster with one tenant have `tenant=anonymous`. After the default tenant is renamed, those links are for the new, empty tenant of that name. | With no name, a link from the default tenant's token shows a reader's own tenant. |
| choosing a tenant | A text field with suggestions. | A list cannot hold a tenant with only history, nor several joined by `\|`. |
| the time in a link | Always there, as in 0.5.0, with `now=true` if the next run ends now. | The first version left it out until one asked for a link. An address that is copied during an incident must keep its time. |
| a spike between steps | After the first drawing, `min_over_time` and `max_over_time` of each step, drawn as upright strokes. That is automatic for a selector of one metric, and a click for anything else. | Zoom helps only a reader who knows where to look. A step of 15 s over a week is 40,000 points a series. Drawing the maximum in place of the line changes the answer. An automatic subquery costs 20 times a week's graph. |
| refusals at a quota | Each gateway keeps the last one of each quota, with the text that the sender got. | A rate does not name the metric. |

These rivals were not built either. The spikes' queries ask for the exact path, or three zooms would earn two summaries that nobody reads.

**Times.** The real 0.5.0 and this build each had one node with the same samples, a minute apart. They shared four cores with headless Chromium, on a machine with a load of 110 to 120.
They were asked alternately, on the exact path. Each figure is the median of seven, in ms, with the least and the most.

| result | Run to first drawing, 0.5.0 | now | until spikes are drawn | opening a link, 0.5.0 | now |
|---|---|---|---|---|---|
| 1 series, an hour | 41 (35–44) | 42 (30–49) | 78 | 234 (185–275) | 374 (354–427) |
| 200 series, an hour | 105 (94–116) | 137 (120–154) | 197 | 348 (302–439) | 483 (397–549) |
| 200 series, a week | 321 (298–375) | 557 (497–667) | 2,058 | 680 (595–884) | 1,018 (973–1,245) |

So a large result is still drawn more slowly, and a link opens about 140 ms later. A week has twice 0.5.0's steps, so that no short-lived series falls between two.
The table is from a build with three trials, of which one stayed:

- A legend that begins with 20 rows instead of 100 took 200 series of an hour from 158 to 137 ms, while 0.5.0 took 108 and 105.
- Preloading every module changed little on loopback: 392 ms before, and 374 after. It was dropped.
- Filled rectangles for spikes were no quicker than one stroked path a line: 2,058 ms against 2,009. They were dropped.

**What went wrong.** The first version held that with a step of at most the lookback "no sample falls between two". No series does, but each step takes only its last sample, so a week's graph showed one sample in 20.
Its completion also put a value between the reader's quotes unescaped, where `C:\new` has a line break.

**Left.** Beyond a week the step exceeds the lookback, and a series that lives only between two steps is not drawn. An infinite spike gets a note, and no stroke.
