# The controller and the member agent

## Pushing to 1,000 nodes

A message to an idle process costs about 200 µs, and a fleet that starts or fails over together must not open a storm of
connections. A controller that dials each member doubles the connections and needs a queue and retries for each. Deltas on the
reply to a plain heartbeat cost nothing more, but arrive up to a second late, and a failover of writes waits for them.

So the leader *holds* each heartbeat until there is news or the second is over. A push is a reply, and the next beat is its
acknowledgement. The leader keeps no queue: each beat says what the member has, and the reply is cut from one shared history of
encoded deltas. The same bytes are the Raft entry, the push, a peer's reply and the record on a member's disk.

`BenchmarkFleet` runs three controller processes against agents in one other process, with TLS, real fsyncs and 200 bytes of
telemetry a beat. The agents propose views but hold no data. The machine had 32 cores and a load average of 30 to 40 from other
work, so these are on the slow side. One run at 400 and two at 1,000:

| | 400 | 1,000 |
|---|---|---|
| planner's round to use on the last node, 100 summaries added: median, worst of 10 | 0.07 s, 0.14 s | 0.15 s, 0.29 s |
| leader, idle | 0.16 cores | 0.29-0.33 cores |
| leader's CPU for the quarter second around a push | 0.10 s | 0.20-0.22 s |
| an idle agent | 0.04% of a core | 0.03% |
| leader killed, until another commits a view | 1.8 s | 2.1-2.5 s |
| leader stopped with SIGSTOP, the same | 3.8 s | 3.3-3.6 s |
| cold start, until every agent sees a view of every shard | 5.0 s | 6.4-8.9 s |

After a push that stopped at 230 of 400 agents, the next leader had finished it 2.1 s after the first was gone (mean of three,
controllers in the same process).

The cold start was the weak spot, since every node proposes views at once. At 1,000 agents:

| | map versions in the run | leader's CPU | time |
|---|---|---|---|
| wake every member for each version (one run; never committed) | 915 | 25 s | 31 s |
| wake gateways and the nodes concerned; the rest hear within a second (three runs) | 149-519 | 8-13 s | 8-21 s |
| and pause 0.1 ms per member after a version, so that a burst shares versions (two runs) | 30-50 | 5 s | 6-9 s |

The spread in the middle row follows the machine's load: slower agents propose in smaller batches, which makes more versions,
which slows the agents. The pause breaks that loop. The agents' profile was 20% copying the shard table and 19% decoding JSON. I kept
JSON because views can gain fields without a codec change, and a node pays for it alone, not a thousand times in one process.

## Raft on the rpc port

hashicorp/raft's own transport wants a listener. Its `Transport` interface over our rpc is about 180 lines, gives one address and one
TLS setup, and is the place where votes can be held back.

## Old and empty disks

Raft assumes that a disk never forgets. Ours may, and a process cannot tell, so there are two layers.

**A restarted controller does not vote**, for itself or another, until it has applied what the leader had when it first asked. With
no leader, it compares logs with all the others, and then supports only a candidate whose log is as new as the best of theirs, in a
later term than any of them has seen. If one stays silent for 2 s, two that both have disks go on. That is a compromise, because one
of the two might be old. The alternative is that a power cut which destroys one machine ends the group. An empty disk never takes part
in that.

**Every new leader hears from the fleet before it writes**: from all live nodes, or from most for 1.2 s, or from any for 30 s. If
one has a newer map or plan, the leader fetches it and commits it, with each shard's view from whichever side has the higher epoch.
I first meant to do this only after a suspicious restart, but suspicion has to be passed from leader to follower, and a path that
runs at every election gets tested. It also covers a single controller, where the first layer can do nothing. A controller with an
empty disk takes its cluster's name from the first node that has one.

Three smaller rules follow from the same doubt. A view is accepted only once its predecessor's members have ruled out a lost one, as
described below. The planner waits while a witness knows of a version that the log lacks. And each term's first entry restates the whole state,
so controllers agree again even if Raft lost a committed entry. Raft's bbolt store has no checksums, which I noticed late: a flipped
bit in a metric name would have become a plan. Entries now carry their own.

## Strangers

Nodes and controllers with another cluster's data are refused by name. A process that shows a known id at a new address makes the
leader call the old address: if that id answers there, the newcomer is told to exit. Only the secret keeps out a stranger whose disk
is empty.

## Closing the gaps

**Two views under one epoch.** With one controller silent and one old, or a single controller that is old, the log can lack a view
that a silent node holds. "Half of the members have been heard" kept the lost view from having committed anything, but a heard node
could still learn it from a peer later, and the silent one came back with another view under the same number. Replicas compare only
numbers. After `--rebuild-after` the rule lapsed altogether.

Dropping the 2 s rule was the simple cure, but then a power cut that destroys one machine ends the group, and it does nothing for a single
controller. So the nodes became the evidence, as Paxos' acceptors are. Each term writes a higher *reign* into the map. A member that
has taken that map had no view which it lacks, and takes no earlier reign again. A shard's first view in a term waits until all but one
of its members are fenced in this way, or written off by the operator, with no time limit. If one is not, the epoch leaps by 64 to
4,096, by the reign, so it cannot equal a lost one. The price is one map version and one beat after each election.

**A deaf leader.** One that reached the other controllers but no node kept leading, and a node that died meanwhile was not replaced. It
now hands over after 4 s without any node.

**Rivals.** A controller with no map now refuses members whose map names mostly other controllers, listens for a second before it founds
a group of one or a cluster, and founds no group within 5 s of any sign that one exists.

**One machine's floor** makes up for downtime at twice the rate once its clock has run an hour without a jump. A date that stays wrong
for longer than that costs an hour of retention each hour; a lone machine has nothing to check it against.

## Known limits

- An emptied controller that hears from no old member in its first second, and does hear from `--nodes` empty nodes, founds a new
  cluster. It has another name, so the two exchange nothing.
- While the controller cannot dial a member that is ahead of its log, and that member's beats still arrive, the map does not change.
- A raft.db that bbolt cannot open stops that controller until an operator deletes it.
- If a leader's log is old twice in a row, and the second time it is the very log that holds the view lost the first time, members that
  missed both views can be given that one. Leaping at every election would close it.
- The reign is argued and has tests with real sockets, but no simulation.
