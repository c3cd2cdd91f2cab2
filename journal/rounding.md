# Rounding that changes a comparison

`deriv` of 1 2 3 2 1 was -1.58e-18 in a range and 0 in Prometheus, so `< 0` fired. The differential tests allowed 1e-9, and could not
see it. The promise allows another order of summation, and I had to decide what that may cost a user: nothing that a threshold can see.

## Fitted lines and deviations of a window

The old kernels slid, by merging centred moments. They were more accurate than Prometheus, which is no help: a user compares with it.

| option | verdict |
|---|---|
| slide, and snap what is near zero | leaves `deriv(x[2m]) * 150 == 1`, and any other threshold |
| slide, and redo the steps that are near a short decimal | a factor above the function defeats it in the same way |
| **Prometheus' operations, for each window** | bit for bit, in every path; costs steps times window, as Prometheus does |

A window of equal values is settled without arithmetic. The price, in single runs of `BenchmarkKernel` (975 samples, 240 steps, 5 minutes): `deriv`
went from 67 to 147 µs a series and `stddev_over_time` from 67 to 198, where Prometheus' functions take 344 and 302. It grows with the window.

For the same reason a rate now adds its counter resets in order however many there are, and `predict_linear` keeps its `offset` in the
leaf and no longer adds it to the horizon.

## Long windows

A window of hours with few steps comes from block headers. I first let those round, and called it a matter of order. It was not. A header kept its two sums only to a unit in the
last place, headers were added with no compensation, and the mean was rounded twice. So an instant and a range disagreed, and so did two replicas that had cut their blocks differently.
A test of seven kinds of series against exact fractions, with no tolerance, failed in 18 of 28 runs.

| | option | verdict |
|---|---|---|
| resets | headers only for whole numbers | a day's `increase` of CPU seconds decodes every sample |
| | decode just the blocks that fall (180169c) | bit for bit, but a counter that restarts often decoded 85% of its day, which an end-to-end test caught |
| | **a header lists up to eight drops, which are added in Prometheus' order** | bit for bit; a gauge's header loses a number |
| sums | headers only for whole numbers and constants | a day's mean of a decimal gauge decodes every sample |
| | **a header also keeps what its sum leaves out** | 4 bytes in a block of fractions, about 1%. Blocks of 0.1.0 are decoded unless they are constant |

What is left is the mean of unequal fractions. Prometheus divides its running sum and its correction separately, so its own last digit changes with the order of the
same samples. Ours is the nearest float to the true mean. Copying it would cost steps times window, and every sample of a long window.

## Aggregates

Prometheus' result depends on its order of series, so it cannot be copied. What can be had is a result that depends on no order, so that
`changes(avg(x)[1h:])` is 0 for unchanged inputs, and an answer does not move when a summary takes over.

- A mean was `sum/n + error/n`, which shows how the sum was split. It is now one rounding of the exact quotient.
- Sums of rates dropped their rounding error when packed, since rates do not cancel. Forty series, dealt in another order at each step, then
  gave 21952 and 21951.999999999996. They keep it now.
- `stddev` merges its moments in twice the digits: five numbers a step, where it had three.
- A sum or mean is never -0.

## Gauge histograms

Under `histogram_count` Prometheus reads no buckets, so its `rate` misses a fall that only buckets show. A second kind of leaf would have
cost every count panel the summary that it shares with its quantile panel, for the sake of a query that already draws a warning. So the split
assumes that warning away, and where it comes, the gateway's engine gets the samples.
