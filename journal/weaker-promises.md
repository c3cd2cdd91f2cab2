# Where the manual promised less than the contract

A model that had not written the code listed 18 places where the manual was weaker than the brief or the contract (W), and 15 where two pages disagreed (C).
Another went through those about reads, the plan and scheduling, against the manual and the code, and a third those about writes. "Open" means a row in the README's known issues.

| item | what it was | outcome |
|---|---|---|
| W1, C1 | a member can report an older plan version | Open: [no fix keeps the other promises](bugs/k24-older-plan-version.md). |
| W2 | no summary for over 34 days of samples | [Fixed](bugs/k23-repeats-miss-again.md). |
| W3 | misses are forgotten or do not count | Fixed for a crash of every process and for 422. Open for a lost gateway with a lost leader, and for a parameter's new value. |
| W4 | a version needs two of eight witnesses | Open, with W1. The fault test's clock now runs through a gateway's faults. It still stops for those of controllers or several members, and for floods. |
| W5, C2 | a query that lost its summary is refused | [Fixed](bugs/k25-displaced-query-refused.md) for the two minutes, and the pages agree. Open beyond seven eighths of the descriptors. The same row says that its exact read can time out, which has no test of its own. |
| W6 | wide queries may fail if both warm replicas go | Fixed with W5: they are not refused while the summary warms. The timeout is as there. |
| W7, C10 | summaries are dropped, not drained | A cancel drains. A node drops summaries only when its budget is full, where the contract lets the most useful win, and their reads take the exact path. The pages agree. |
| W8 | a pair's 202 and OTLP's 200 leave samples out | A pair is stored once by design, and OTLP's reply counts what it left out. Held samples are [stored within seconds](bugs/pair-last-samples-held.md). What a pair can still lose is open. |
| W9 | a 400 loses valid samples | [Fixed](bugs/k5-large-write-refused-whole.md) for a write that is too large. In a malformed body no sample can be trusted. |
| W12 | disks may not go back together | [Fixed](bugs/k3-controllers-and-a-node-go-back.md) while a gateway remembers, and open beyond that. |
| W17 | `/-/ready` may lag | Not changed: up to 30 s in a fleet of 600 members or more. [Open](bugs/ready-while-writes-fail.md) where it stays 200 with no controller. |
| C4, C5, C6, C13 | how long a write waits, and which status it gets | The pages agree. No behaviour changed. |
| C7 | a zone's loss stops a shard that moves | [Fixed](bugs/zone-lost-during-move.md). |
| W10 | answers differ from Prometheus' | Fixed: [annotations](bugs/k9-warnings-differ.md), [empty buckets](bugs/empty-buckets-dropped.md) and [equal hashes](bugs/k10-retired-series-with-one-key.md). Open for [one warning of a large sum of sums](bugs/large-sum-lacks-reset-warning.md). Ties, order and mixed zero thresholds have no one answer in Prometheus. No HTTP answer has a reset hint or tells whole counts from floats. |
| W11 | a hidden pause can give a stale read | [Fixed](bugs/k31-hidden-pause.md). |
| W13, C3 | established dashboards wait or are refused in a flood | The pages agree. [Open](bugs/k26-flood-becomes-established.md) for a cold start, a spread flood and a saturated gateway, of which only the first has a test. |
| W14 | 400,000 queries a minute are not held | Not fixed. It is among the README's limits, and has no test, since none may assert a speed. |
| W15 | the default budget holds full load | The manual has [one run](../docs/performance.md#full-load-on-one-machine) at full load with the defaults. It was not repeated, and no test can hold that load. |
| W16 | figures are missing from the plan and the fleet | [Open](bugs/plan-figures-need-a-controller.md) for the plan. A silent member has no version to report, so the last one seen is given and marked. |
| W18 | the contract narrows the brief | The contract is fixed, and the manual follows it. |
| C8 | a stop cuts long reads | [Fixed](bugs/c8-stop-cuts-long-reads.md). |
| C9 | what `freeze` stops | The pages agree: only following demand. |
| C11 | 5,000 changes in a version | The pages agree. Versions come every ten seconds, so the rest follow. |
| C12 | the README left out sketches | It names them. |
| C14 | "always exact" | It now says "never come from a sketch". |
| C15 | a new leader lists fewer changes | [Fixed](bugs/c15-plan-changes.md). |
