# Dense files

## The problem

Real exporters took 0.55 bytes a sample where VictoriaMetrics, which rounds, took 0.36. The aim was 0.35 with every bit kept. [The first race](block-encoding.md) had used made-up series.

The data here is node_exporter, Prometheus and Alertmanager on a busy 32-core machine: 1,891 series, of which 63% never moved, scraped every 2 s and every 15 s.

## Where the bytes were

I had guessed headers, since most series are constant. They were an eighth. The rest was the values of the series that move, which wander and burst, so they stray from any line, and one
outlier sets the width of 32.

| bodies of moving series, in bytes for each sample of all series, over the first 25 minutes | at 2 s | at 15 s |
|---|---|---|
| lines and widths | 0.379 | 0.516 |
| differences and widths, where smaller | 0.336 | 0.467 |
| the best of four predictions, in Rice or Golomb codes for each 32 (estimated) | | 0.407 |
| the same, with each number's length at its entropy in the block, and its other bits plain (estimated) | **0.278** | 0.408 |
| an adaptive arithmetic coder with contexts (estimated) | 0.277 | 0.404 |

Adapting gains nothing in 256 samples, so lengths are coded with a fixed tANS table of 64 states. Unlike Huffman codes, that takes a fraction of a bit for a counter that seldom moves. It is one more
mode of the existing column, so records, tiles and histogram tables all got it with no change to their readers.

## The result

All 84 minutes in one file, with keys and times. VictoriaMetrics is `vm_data_size_bytes` of its samples after a forced merge, without its index.

| bytes a sample | records | tiles | dense | VictoriaMetrics |
|---|---|---|---|---|
| at 2 s, 2,509 samples a series | 0.450 | 0.434 | **0.347** | 0.364 |
| at 15 s, 335 samples a series | 0.690 | 0.671 | 0.570 | 0.584 |

Merging records took 28 ns a sample into a dense file, and 11 into a plain one.

## When

A coded column must be decoded from its start, at several nanoseconds a sample. The first version (eb112d3a) made files dense after 25 hours, which spares every panel of a day. A week's `rate` panel then
took 2.1 µs a series for 0.55, to save a tenth of that data's disk. Building the decoder's table in one pass brought it to 1.4, and costs 0.002 bytes a sample.

Coding only the series that gain much does not separate the two:

| least saving that a series must make | real exporters, bytes a sample at 1,307 samples a series | the week's panel, µs a series |
|---|---|---|
| 6% | 0.366 | 1.4 |
| 20% | 0.387 | 1.3 |
| 30% | 0.411 | 0.8 |
| never | about 0.45 | 0.55 |

The series that gain are the ones that people graph. Waits are the main job and disk is not, so **files turn dense only after 32 days**, beyond a month's panels and beyond the default retention.
So by default the aim is met only for long retention, where disk matters most. `--dense-after` moves the line.
