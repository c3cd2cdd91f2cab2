# gzip for every reply

## The problem

Replies were compressed only from 4 MiB, because deflating and inflating pay only below about half a gigabit ([ingest.md](ingest.md)). But a client that
asks for gzip expects it, and may be across a VPN or pay for traffic between zones. Under the benchmark's mix I put the library's fastest level at
0.17 ms a query, where all else that the gateway does takes 0.75. That is our compressor's time on a cluster, times the ratio below.

## A compressor that knows the text

A point is a time that the series before had too, and digits that repeat nothing. A general compressor hashes every digit and builds a
Huffman code for each block, and learns nothing from either. `pointzip` looks for a match only at a quotation mark, packs eight digits at a time, and
sends one fixed code. It checks each match against the bytes, so it needs no help from the encoder and is right for any input.

`BenchmarkZip`, one run on one core of a busy machine. The client is Go's standard library, as in Grafana. Level 2 was no better than 1.

| | ours, MB/s | ratio | client, MB/s | klauspost level 1, MB/s | ratio | client, MB/s |
|---|---|---|---|---|---|---|
| rates | 811 | 2.9 | 182 | 177 | 2.7 | 149 |
| whole numbers | 941 | 3.7 | 235 | 261 | 3.3 | 186 |
| constants | 818 | 5.7 | 377 | 729 | 8.8 | 441 |
| an instant with four labels | 1,170 | 6.1 | 388 | 544 | 7.6 | 413 |

The library wins on ratio where the text is small anyway. A series of over 900 steps is beyond deflate's reach of the one before, and there the ratios are 2.5 and
2.7. On a cluster, compression was 4.7% of the gateway's CPU. That is worth 250 lines which a library call would have saved.

Its code gives a letter nine bits, so label names, metadata and the plan still go through the library.

The floor is 1,200 bytes, under which a reply is one packet. Replies go out in parts of 128 KiB, so the client inflates while we encode.

## The price

**The client's inflating is now the slow part**, at about 5 ms a megabyte, and the benchmark counts it. From the schedule at full load I estimate that the panel at the
99th percentile of size has 22,000 to 55,000 points on three seeds. So on loopback this adds 4 to 10 ms to such a panel, and it breaks even near a gigabit.

I did not exempt loopback. That would flatter the benchmark, and a proxy on the same machine passes on what its client asked for.

## Two tries at a faster compressor

At full load JSON and gzip are 0.67 ms of each query. Both tries are the best of four or five runs on one core of a busy machine.

- **No branches on the digits.** Taking 24 bytes at once gave 884 MB a second for rates, against 888. The branches were not the cost.
- **No search** (703d500, removed in the next commit). The encoder listed where each time was last written. JSON and gzip together went from 376 to 422 MB a second for rates,
  and from 200 to 286 for a day. But values that repeat were no longer found: the ratio for zeros fell from 16.7 to 5.7, and for slow counters from 5.7 to 3.3.

I had expected a third off, since a search must finish one point before it can start the next. The work is simply about 100 instructions a point either way.

## Fewer bytes

The cluster's links charge CPU by the byte, and large answers were the p99. I saved 153 real answers with a line for each pod, and looked for what a general compressor found that ours did not.
"Digits that repeat nothing" was wrong. A rate is a whole number over much the same time, so values share their *last* digits: `0.26666666666666666` and `1.2666666666666666`. And one fixed code suits only one mix of symbols.
So `pointzip` now also looks for a match before a closing quotation mark, and fits its code to a sample of a long reply (b7f35a7).

| those answers | bytes a point | compressing, ns a point | the client, ms for all |
|---|---|---|---|
| before | 9.8 | 36 | 24 |
| after | 8.2 | 57 | 27 |
| zlib at level 9 | 8.2 | | |
| Zopfli | 7.1 | | |

So 16% fewer bytes cost 58% more CPU in the compressor, and the client a tenth more on these small answers. On large ones it was as fast or faster. Zopfli shows that deflate has about an eighth left.
On a cluster of 100 nodes the mean panel's body went from 42.6 to 36.8 kB.

## Several cores

I had taken the link for the limit of a large answer. But an idle link moved 2 MB in 13 ms, and one core took 45 to 54 ms to write an hour of 1,500 lines.
Parts are now compressed apart and end on a byte, so any core can make one, and they go out in order (9ed410c). That answer takes 16 ms on eight cores, and 23 on four. At most eight replies do so at once.

**That commit cut off long results with native histograms.** A part's encoder tried to flush a long series to a connection that it did not have. The independent check found it, and such results are written as they were before (0623b69).

All of this went again once [one core had become faster than the client](gateway-cost.md#a-query).
