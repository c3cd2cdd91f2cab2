# Admission on a node

## The problem

One exact read can cost 20 µs or seconds, and the node cannot tell which before it has selected the series. In a miss storm
there are more of them than there are cores. Dashboards on summaries and ingest must not notice, an engineer's first query in
an incident must get through, and a query that we ourselves displaced by a plan change must never fail.

## Options

Only the third was built. The others were rejected on paper, so they have no numbers.

1. **A semaphore around whole reads.** A small read waits for a whole large one. A lane for small reads needs a cost estimate,
   and the estimate needs the selection, which is itself expensive for a bad regular expression.
2. **Least service first.** It needs no estimate, but under overload every newcomer gets a slice and then starves, holding memory.
3. **Fair shares in slices.** A read works for about 0.5 ms and then queues again by the CPU time that it has had since it arrived.
   A new read starts level with the others, so large ones keep moving. All workers of one read draw on one share.

A read starts on the goroutine that received it, and recruits helpers only after its first slice. So a small read makes no
hand-off at all, and nobody has to guess its size.

## When to shed

Counting queued reads would refuse a burst of cheap ones, such as a new dashboard's first load. Time in the queue says little
when slices are short: the wait for one slice stays small while the number of unfinished reads grows. We add up the CPU time
that unfinished reads have used, as a stand-in for what they still need, capped at 100 ms each so that a few huge reads are not
an overload. Repeats are refused from 0.5 s a slot and first-time queries from 4 s. These limits are chosen, not tuned.
On a fake clock, offering twice one slot's capacity in 50 ms reads for 10 s leaves fewer than 60 in the queue.

Memory is charged as results grow. A displaced read that finds the node full gives back what it holds, waits, and starts
again. Waiting while holding memory could deadlock.

## What I got wrong

- **Express slots behind the queue.** First slices may borrow the quarter of the cores that the exact path leaves free. At first
  they reached those slots through the same heap, where a large read at the head blocked them although a slot was free. On the
  fake clock a one-slice read took 1.5 ms instead of 0.5. Express slots now have no queue (347c398).
- **Helpers that left for good.** A worker that found nothing to take left, even while another was selecting the next shard's
  series, and was never replaced. A read of 30,000 series on 3 shards took 120 ms with 8 cores against 323 ms with one. With their
  places given back it takes 82 ms, on 6 slots.

## Measured

The machine was shared, with a load average of 16 to 39 on 32 cores. With 8 cores and 16 clients sending reads of 330 ms of CPU
each, a 25 µs read finished 0.24 ms after it was due at the median and 0.59 ms at p99. That includes the timer's wake-up.

Shedding has been tested only on the fake clock here, not in a storm on a running cluster. A single selection and a single
shard's look-up are not sliced, so one can hold a slot for as long as it takes.
