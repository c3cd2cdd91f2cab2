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
