# Senders that a tick holds back

## The problem

A queue of Prometheus has one request in flight. With [phases](write-ticks.md#ticks-with-phases) a request waits for the last of them, so its
cycle is 250 ms and one commit. On 400 nodes, queues of 7,500 samples a second need a request every 267 ms. They fell two minutes behind under
heavy queries, and won back 5 s a minute. A small cluster has the same limit at 200 ms, whenever other senders keep its rounds at their full length.

## How to know that a sender is held up

| sign | outcome |
|---|---|
| the next request comes at once on the same connection | Not built. Prometheus' queues share a pool of connections, and so do proxies, so the gap is short at any high rate. |
| the number of requests in progress stays at its peak | That is the pacer's test. It works only if all senders are held up. |
| each page of the series table remembers the least age that it has seen | Not built. It would tell a held sender from one that is always late, but a gateway that has just started would take a backlog for normal. |
| the age of the newest sample | Chosen. Alone it would hurry the benchmark's late 1% of senders too, and each such request costs a frame to most primaries. |
| the time that a request's scrapes span | Chosen as a limit. It is the time in which the sender fills a request, so it says which tick is short enough. |

The span is taken between maxima: the newest sample of all, and the newest of the first eighth. The oldest sample would not do, since cAdvisor gives
times that are up to a minute old.

## What a hurried request gets

My first plan was a second lane with a tick of 25 ms. But queues that need only a little more than four requests would hover at the threshold, and by my
estimate a twentieth of all requests, each in a round of its own, would make five times the frames. So the tick is halved by degrees. A primary's instant then
comes twice as often, and it is still the same for all gateways and requests. A queue settles at the longest tick with which it keeps up.

A node gathered unphased frames for up to 100 ms, which would have undone that. Hurried rounds now go as phased frames, and such a frame ends the wait within 20 ms.

## Results

18 nodes, three gateways and the benchmark on four cores of a crowded machine, with `--scale 0.1 --queries 6000 --sender-sources 75`: 36 senders of 8,300
samples a second. One run each, of a minute or so.

| | the most that a sender was behind, s | p99 from when a write was due, ms | from when it was sent | cores of the nodes |
|---|---|---|---|---|
| before, seed 52 | 31.7 | 29,600 | not measured | 1.00 |
| after (421a3cf6), seed 52 | 1.9 | 1,773 | not measured | 0.79 |
| after, seed 53, timed from 28 s after a backlog of 20 s | 4.3 | 2,319 | 284 | 0.81 |

Other commits lie between the two builds, so the cores say only that hurrying was not ruinous. Such senders hover at the first threshold, so **from when it was due, the p99 is not
under 500 ms.** A threshold of 300 ms would get nearer. But by my estimate 3% of the benchmark's ordinary requests would then be hurried, for 70% more frames on 400 nodes.

For a backlog I stopped the benchmark for 20 or 25 s, and read the gateways' counters every 2 s.

| `--scale` | times the live rate while it drained | a request's wait on the gateway, and for its commit, ms |
|---|---|---|
| 0.04 | 2.3, 4.0, 5.5, 4.6 | 10 to 20; 20 to 55 |
| 0.1, with the four cores full | 1.4, 2.7, 2.1, 3.0, 3.4, 3.4, 3.6 | 10 to 15; 30 to 74 |
| 0.1, on a still more crowded machine | 0.5 to 2.1 | not read |

On a simulated clock one such sender among steady others drains at over three times its rate, on 3 and on 20 nodes. Nothing was run on 400.

## Left

A fast sender that is always late was hurried for nothing, which [more than doubled the fsyncs of 400 nodes](wake-ups.md#senders-that-are-always-late-35250feb). One that is always 2 to 5 s late still is,
and so are all senders of a gateway whose clock is that far ahead. That costs frames and fsyncs, and no answer.
