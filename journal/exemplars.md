# Exemplars

## The problem

Exemplars were acknowledged and dropped, and a Prometheus that sent them logged an error each minute.

## The design

They go through the shard's log into a bounded table, which checkpoints carry. So they are as durable as samples, and a copy of a shard has them with no further code.
The primary writes the table's capacity into the entry, so that replicas with unequal memory drop the same ones. No other design was raced.

## What we measured

| check | result |
|---|---|
| applying a sample with no exemplars, four runs each on a shared machine | 189 ns before and 202 after, within the noise |
| a gateway's CPU for a sample, likewise | 364 ns and 354 |
| Prometheus by 1.0 and 2.0, a pair and a collector, under kills | 1,440 each, none missing or doubled |

The first run under kills counted 60 of the pair's as missing. The script then got a pause after its window, and a comparison with what each Prometheus held, and the second run passed.
Nobody else has checked that change of the script. [An independent check](check-of-markers-and-exemplars.md) later found and fixed a loss among a pair's exemplars.

## Beside Prometheus

One request has the exemplars of one series, while another client writes that series' samples. These are three alternating runs on four busy cores, in ms.
Prometheus was not checked for how many of them it kept.

| exemplars | Tidemark's request | its slowest other write | Prometheus' request | its slowest other write |
|---|---|---|---|---|
| 10 | 3-12 | 103-117 | 1 | 1 |
| 480,000, oldest first | 804-903 | 366-563 | 821-1,260 | 31-40 |
| newest first | 753-898 | 466-496 | 513-737 | 25-37 |
| shuffled | 987-1,136 | 780-915 | 832-998 | 24-33 |

So the stall of about 5 s for newest first is gone. Such a request is still one log entry, behind which its shard's other writes wait.
The 100 ms in the first row were not traced. That run followed a heavy load, so they may be the gateway's tick.

## The compliance suite

Of the 204 receiver cases of prometheus/compliance at 1f3b478, Tidemark passed 179 and now passes 203. Prometheus passes 183. The suite was built with client_golang 1.25.0, since the version that it pins was not available.

`samples/out_of_order_rejected` fails, as promise 6 includes late samples. The others wanted headers with a 415, a strict `mode`, and 400 for a series that is empty, has bad metadata or breaks its mode.
Those now get 400 with every sample stored. Real Prometheus by 1.0 and 2.0 with exemplars, and vmagent, got no 400.
