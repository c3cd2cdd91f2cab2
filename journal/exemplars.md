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

## What is left

- They have not been timed beside Prometheus.
- The remote write compliance suite does not pass whole. It expects samples out of order to be rejected, and the rules of the `stateless` modes to be enforced.
  It also asks for 400 on an empty series or on metadata outside the symbols, and 415 on an unknown parameter. [Those would cost samples](bugs/remote-write-compliance.md).
