# Room is in bytes

## The problem

Since [the series limit follows bytes](limit-in-bytes.md), a count of series means something else on each node. [The leader](capacity.md) still compared one node's count with another's limit.
So [a pair's shards overfilled a node](bugs/rebuild-overfills-a-node.md), and [an empty node got no large shard](bugs/empty-node-gets-no-shard.md).

## The rule

A node reports its limit and its shards in bytes. Rebuilds, moves, readers and widenings reserve bytes in one account, `assign`'s. Before, a widening had an account of its own, and neither knew the other's promises.

| option | why not, or why |
|---|---|
| turn counts into bytes on the leader, by each node's mean | It needs no new field, and is kept for nodes of 0.6.0. It is wrong for a node that has both kinds of series. |
| let the receiver refuse a copy that it has read | Not built. It would be exact, but the leader would have to remember each refusal, and the bytes are taken by then. |
| **each shard's own bytes** | Kept. The fields are optional, and nodes still send counts, so either release can lead. |

A widening at first took its series' size from the reports of their shards. Those are up to 5 s old, so a command just after a first write would have divided by almost nothing. The census now has it.
A metric's part of its shard is still an estimate, by its labels' weight and its streams. A target that nears its limit cancels the move, as before.

## What a shard's bytes leave out

**Its checkpoint.** A shard of over about an eighth of the memory lowers the limit. A node reports from what size on, and a copy must fit the limit that it leaves.

**Text that it shares.** A node keeps a label once, and counts it for the shard that had it first. Of two metrics with the same long labels, one shard is several times as large as the other, and which depends on the node.
With plain bytes, a spare for nodes at 76% stopped four shards short. The model shows both errors: a shard that "owns" text does not fit a node that has it already, and one that owns none overfills a node that lacks it.

| option | why not, or why |
|---|---|
| divide the text among its shards | Not built. The first to move still brings all of it. |
| reserve all of a shard's text | The last shards of an equal node never fit. |
| **that, or what the node may lack of a holder's text, if less** | Kept. It is exact for an empty node that takes over from its equal, and errs towards refusing otherwise. |

A pool estimates all its text from a sample of one pair in 16 KiB, which costs two multiplications for each label of a new series that differs from the last one's.
The dry runs behind `status` and `decommission` take the holders' mean text, since reservations that never come true would add up there. So near 85%, with long shared labels, they can find room that a move then does not.

Trying this showed that [a copied shard counted no text at all](bugs/copied-shard-counts-no-text.md).

## Results

One run each, with nodes of 256 to 512 MiB.

| case | before | after |
|---|---|---|
| a pair's node is lost, beside nodes of cheap series: the fullest node | 143% of its limit | 85%, and two shards stay at two copies |
| a spare for nodes at 68%, with one metric | four shards short after 120 s | whole after 22 s |
| the same at 71%, with two shards in all | not run | whole after 18 s |
| a spare for nodes at 76%, with two metrics that share labels of 400 bytes | one shard short | whole, at 76% |

A spare does not take all that a node at 94% held. No copy may pass 85%.
