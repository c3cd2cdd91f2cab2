# A second replica for a late read

A panel waits for the slowest of its nodes. At full load even a panel of one host had a p99 eight times its median, on machines that were a
third busy. A small read was repeated elsewhere only after 50 ms plus eight times the mean, so every stall that matters for a p99 of 20 to 40 ms was waited out.

## When to ask again

A fixed delay fits one network, and a multiple of the mean says nothing about the tail. What is known in advance is the price: the credit
for hedges allows one frame in twenty. So the gateway follows the time within which 31 in 32 small reads return, by a multiplicative step up
for each late one and down for each other. To that it adds twice the work that the round's other nodes reported, or twice what the same query took last time if that was long.
Under overload the mark rises with the waits, and the share stays.

On a fake clock, with nine frames a query, reads of 1 to 4 ms, and one in a hundred stalled for 45 ms, the p99 is 13 ms for 3% more frames.
Without hedges, one query in twelve waits the 45 ms. That assumes that stalls are independent. It does nothing for a stall of the gateway, or of all nodes at once.
On 12 real nodes 1.2% of frames were hedges; the mark cannot go under 3 ms.

Probes had the same fault the other way round. They went out after a fixed 5 ms, which on the cluster was an ordinary round trip, and took a quarter as much of the
gateway's CPU as starting the reads did. They now wait for the same mark.

## Whom to ask

A query keeps to the same replicas, by a hash of its leaves, because a replica that is not read keeps its summaries up lazily. Always taking the
less busy one would have doubled that upkeep. So a node becomes second choice only from four unanswered calls of this gateway, a wide read counting as four.
A burst then spreads evenly over a hot shard's holders.

Range reads of a summary are now stricter, and stay until 32 calls are unanswered. They had strayed in three ways: at four calls, which any dashboard's load reaches; to a node that the round asked anyway;
and for a second after each hedge that their node lost. The last matters most at high rates, since the hedging mark makes every node lose one call in 32. On a fake clock, with 100 queries a second and one call in 50 stalled, a node
got as little as 79% of the reads that prefer it. Now it takes two losses in a row, and the second call's reply, if it comes within 100 ms, undoes even that. Each node then gets over 90%.

A holder that is warming up says that it lacks a summary, which costs a round trip each time. It is asked last for five seconds, but only if another replica
then answered and the summary had answered this query before. Otherwise every new summary would mark the slower of its two replicas.

## Second rounds that were the gateway's fault

With four gateways, 7% of refreshes needed a second round, because their tail was too short for a late source. Each gateway learned each metric's
lateness by being wrong twice. But a late source is late with all its metrics, so a refresh now expects the worst lateness of any metric as far as 4,000 more values pay for.

A fifth of all queries first asked another gateway for its cached result, and half of those got none. For a panel of one pod that hop costs as much as reading the
whole hour. The size of a text that a gateway has never seen is guessed from the *names* of the labels that it fixes, by the largest recent selector with those names.

On twelve local nodes with four gateways (`--scale 0.04 --queries 12000 --seed 29`, one run each), second rounds went from 6.7% of cache hits to 2.6%, and
fetches from 1,819 to 1,264 on the first gateway. The price is that 40% of its range queries read their whole range, where 31% did.
