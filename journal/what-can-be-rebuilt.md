# What can be rebuilt gives way

Figures are from four cores of a 32-core virtual machine whose load was 50 or more, so times are rough. "Before" is 0.6.0.

## The problem

A column copied the text of each value, in each metric. Six of Kubernetes' usual filters took 400 bytes a series, twice what the series did. Only a count of columns bounded that, and tails had no bound.
None was in a pool, so the node took them for heap that series must leave alone. [Nodes passed their memory](bugs/label-filters-fill-nodes.md), and [the series limit fell to 1](bugs/dashboards-lower-series-limit.md).

## The rule

Indexes and tails are one cache of [the process' budget](one-budget.md), and every read is right without them. [The internals](../docs/internals/memory.md#what-can-be-rebuilt) have the shares.
The series limit needed no change, since it goes by the heap less all pools and caches.

| question | option | why not, or why |
|---|---|---|
| a value's text | a copy | It was the bug: 210 bytes a series for cAdvisor's `id`. |
| | the series' `Ref`, 8 bytes | Not built. Each comparison would walk a set of labels. |
| | an offset in the dictionary, 8 bytes | Not built. Retired series' labels can lie in two dictionaries, and sets of names in none. |
| | **a string that points into the dictionary, 16 bytes** | Kept. The collector has a pointer to follow for each value, which was not measured. |
| who drops | a goroutine that takes each shard's lock | Not built. Readers would outrun it, and one slow shard would stop it. |
| | **whoever has grown, and the budget's watch, with no shard's lock** | Kept. A reader keeps the table that it was given, so `Select` now returns that. A busy owner is passed over. |
| an index that does not fit | build it, and drop it afterwards | Not built. One selector with no name would still take a node past its memory. |
| | match under the shard's lock | Only where an entry is applied, which cannot give up its attempt. |
| | **the sieve that slow patterns already use** | kept |
| whether it fits | a worst case of 44 bytes a row | Not built. It would refuse a label with few values, which takes 8. |
| | **build in steps, and ask at each** | Kept. A column that is given up is remembered, or each refresh would drop all other indexes again. |

A read holds what it builds until it has its series. Two large reads would otherwise drop each other's halves, and in the end build them under the lock.

## Results

| | before | after |
|---|---|---|
| 100 panels with six filters, nodes of 256 MiB at 79% of their limit: peak of `--memory` | 116 to 129% | 89% |
| the same at 67% for 33 minutes: the limit | 1,560,000, then 1 | 1,559,663 throughout |
| 280,000 such series in four metrics, and three selectors with no name: peak | not run | 89% |
| four columns, a list for `pod` and an index of the whole shard: heap for each series | | 189 bytes, and 189 counted |

## Costs

- A selection of one pod from 15,000 series took 1.9 to 2.3 µs, where it had taken 1.5 to 1.8, in three alternate runs. It takes the budget's lock to hold its columns. Wider ones were within the noise.
- With room for 4 MiB of the 15 that four filters on 100,000 series want, a selection took 43 ms and not 18.
- Dashboards whose indexes together exceed the room build some again at each refresh.
- Summaries may now take the room that indexes had. Indexes are sure of only 1/32 of the memory. Whether that is enough for the estate at its peak was not measured.

## A wrong turn

The budget was at first a field of a shard's `state`. A shard that was opened from a checkpoint got a new state, and so had no budget. The test of the heap now reopens its shard.
