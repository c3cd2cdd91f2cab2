# Delayed markers, and other repairs to the choice among replicas

[The first function](choosing-and-loads.md) left four faults. After all four repairs the model misjudges the same 17 of 4,000 worlds.

## A stale marker that may yet be refuted

a has scraped at 0, 15 and 30 s, and b sends a stale marker at 35 s. Either b alone has failed, or a died with the target. The samples cannot tell which.
The same holds with the replicas swapped, which nobody had listed.

| the marker is shown | if b alone failed | if a is dead |
|---|---|---|
| at 35 s, as before | the series is blank until a's next sample, and an alert's `for` restarts | right |
| never (not built) | right | the series lasts five more minutes |
| **at 60 s, when a's sample is overdue** | right: that sample has refuted it by then | the series lasts 25 s more |

We had held that this needs a clock. The query's own time is one, and the function stays pure. The price is a shown sample that no stream holds.
The store assumed in three places that a series' life ends at a stored sample: when it returns from retirement, after a deletion, and when a selection
skips its earlier listings. The random tests of the store found all three, but only with more than their default seeds.

## A cache that differed from the function

The store skips the function for appends to a settled series. What "settled" means was written twice, in the store and in the property test, and the two differed.
So the store's own rule had never been tried on hostile streams. It is now `dedup.Lead`, which both call. Three things had to change:

- A standby's early samples count from the leader's first in each bucket, not in the whole histogram.
- A standby's failure after the leader's last sample keeps a family unsettled.
- An interval looks at most ten gaps ahead. At 200 ms the window held a hundred.

None of 200,000 seeds then failed (`go test ./internal/store/dedup -run Settled -worlds 200000`).

## What 0.3.0 imported under a name

Only its recorded sources tell a replica's late samples from a rival's scrapes. No name comes back from a hash, but a new import's name can be hashed.
The function could have read the sources too, but then every backup would have had to carry them. Instead an import's samples are also stored with no name,
where all unnamed samples within five minutes are that replica's. The fixture shows 81 of 81 again. A restore of 0.3.0's backup still drops the sources.

## Uneven timestamps

A target that measures every 10 to 20 s and is scraped every 15 s leaves gaps of up to 35 s. The standby often has a measurement inside a long one.
So a shortcut for equal timestamps would not have helped: the turns really changed, and the function had to.

A fixed allowance would hide a real hole of any sender with jitter. So it is 16 times the stream's median jitter, and at most 20 s. Missed scrapes are
multiples of the interval and count as no jitter, so a sender with even timestamps gets none. It uses only the nine gaps before, which lets an append be judged from 48 bytes.

| `BenchmarkPairs/no_hist`, three alternating runs on two cores of a busy machine | before | after |
|---|---|---|
| apply, ns a sample | 8,149; 8,985; 8,851 | 426; 482; 470 |
| read of an hour, ns a series | 15,117; 14,976; 14,561 | 1,775; 1,735; 1,923 |

A pair with even timestamps took 181 and 1,870 ns in one run. After the first nine gaps, 11 of 120,686 shown samples are still the standby's.
The cost is that one missed scrape of such a target may stay unfilled, and that its takeover is up to 15 s later.
Its histograms read as fast, but never settle, since any uneven gap may be a torn scrape.
