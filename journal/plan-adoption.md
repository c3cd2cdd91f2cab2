# How a member adopts a plan version

`plan-epochs.md` has the read rule. This entry is about promise 3: a member never goes back to an earlier version, even if it
returns with an old or empty disk while every controller is down.

## Who remembers

A process cannot tell that its disk is old, so someone else must remember how far it got. These were weighed on paper.

| option | why not |
|---|---|
| the controller | then nothing restarts while the controllers are down |
| every other node | 160,000 connections at 400 nodes |
| a peer stores the plan itself | the plan then spreads from peer to peer, outside the controller's push, and a half push cannot be staged or reasoned about |
| one number per peer, the highest version that anyone has claimed | a restarting member may be told to reach a version that only a stranger holds |
| two witnesses, write one and read both | a gateway could not restart with the controllers and one node down |

Each member has three witnesses, chosen by rendezvous hashing among the live nodes of other zones. It uses a version once it is
on its own disk and two of them have that fact on theirs. After a restart it hears from a majority, or from half and a controller
that has itself heard from the fleet, and reaches the highest version that any of them names before it uses one.

A witness that has already saved that version itself writes nothing, since its own plan is the record. So a push costs a member
one write, three small calls, and a further write only for a claim that arrives before its own copy does.

## Forks

A delta names its parent's hash. A member too far behind for deltas gets a whole plan, which has no parent to compare. It is
checked for the property that matters: every summary id must mean what it meant in the member's own version. A member that meets
a fork stays on its plan, still takes maps so that writes go on, stops being a witness, and shows as `forked` in the status.
At first nothing healed it but deleting its `member.base`. Now the leader publishes empty versions until it is past the member's, and
sends a whole plan, which a member takes from the leader alone. Its version still rises, and a node computes a summary again if its id has
changed meaning. Answers are right meanwhile, as a node checks each read's leaf against the summary's. A witness also refuses a claim
for another plan with its own number. A fork takes the controllers' disks and most members' disks going back together, which is how
`TestForkedMemberRejoinsAtALaterVersion` makes one.

## Cost at 50,000 summaries

On a shared machine, for a version that adds 100:

| | bytes | time | allocated |
|---|---|---|---|
| as a delta | 7,230 | 0.49 ms | 0.5 MB |
| as a whole plan | 3,881,567 | 54 ms | 32 MB |

Rewriting the plan on each of 400 nodes every 10 s would be 155 MB/s across the fleet. So the disk holds a base and a log of the
same deltas that came over the wire.

## Simulation

The real `Chain`, `Member` and `Facts` run under a model of the agent, with 3 to 6 members. Messages are lost, repeated and
reordered, the controller comes and goes, every member loses unsynced writes, and one comes back again and again with any earlier
disk. 100,000 seeds passed, each also checking that everyone reaches the last version once the faults stop.

| planted bug | first seed to catch it |
|---|---|
| trusting its own disk after a restart | 0 |
| asking one witness | 3 |
| using a version before a witness has it | 69 |
| a witness answering before its fsync | 580 |

## What is not covered

The simulation keeps each member's witnesses fixed. In a real cluster they change with the map, so a member with an old disk and no
controller could ask only former witnesses that had missed the change. Joint consensus over the witness sets would close that, and
asking every node would be a million connections at a cold start. But rendezvous hashing says who the later witnesses are likely to
be: the next in line. So such a member asks the first eight nodes in that order, up or down, and needs all but one of them. A test
tries every set of down nodes among seven. It can still go back if six of the eight were down when it last used a version, or if
the version was recorded on one witness alone (two nodes up) and that one is silent, while every node that answers has missed it.
Its answers would still be right, by the read rule.

Two old disks at once, a member's and a witness's, with the controllers down, can do the same. A cluster of one node has no
witness, so its node needs the controller in order to start.
