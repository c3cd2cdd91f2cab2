# The leader as a state machine, and why large plans toppled it

## Elections with no fault

With 400 nodes and controllers of one core, the leader had changed 26 times in 23 minutes, each time just after a large version.
I reproduced it on one machine: 400 idle node processes on 12 shared cores, each controller on one core with `GOMAXPROCS=1`, TLS on,
and `tidemark-bench epochs --summaries 5000`, whose versions add and pin 5,000 summaries. The load average was over 200, so the times
say more about the machine than the product. One run of each:

| | 0.1.0 | now |
|---|---|---|
| bytes that the leader sent for three versions of 1,000 summaries and their unpinning | 215 MB | 0.6 MB |
| the same for 5,000 | 624 MB, until it fell in the second | 6.5 MB |
| the leader's cores during a push of 5,000 | 0.40 | 0.18 (0.13 is its idle rate there) |
| elections | 1 | 0 |
| in use everywhere, 1,000 and 5,000 summaries | 1.0 to 1.8 s; 3.9 s | 0.8 to 0.9 s; 2.8 to 4.4 s |

The cause is that the leader sent every member its own copy, uncompressed, at the same moment. Each was copied three times and encrypted.
Go runs goroutines in order of arrival, so every step of a Raft heartbeat stood behind hundreds of those, and the lease is 700 ms. On a real
network the same bytes also queue in front of the heartbeat. The last row is the nodes' time: 33 of them shared a core, and each needs
40 to 80 ms to decode such a version (`BenchmarkLargeVersion`; most of it compiles regular expressions).

| option | |
|---|---|
| a longer lease | Slows every failover, and the next larger plan needs a longer one again |
| pace the sends | Removes the election, but 5,000 changes to 1,000 nodes are 700 MB, so the push takes many seconds |
| compress once | About 15 times fewer bytes. Still in proportion to the fleet |
| gossip | The leader would no longer say who has a version, so a half push could not be staged |
| relays that the leader names | Chosen, with compression. Teams of 32 are fixed by id, so their connections last. The leader sends a version about 32 times, and so does a relay |

A relay gives only the version and hash that the leader named, and a member whose relay is slow turns to the leader after 1.5 s. What is left
for the leader is one small reply to each member, and those go out with a yield between. Members also spread their first
beat to a new leader over a second, since they had all found it at once and then stayed in step.

## Elections as a fleet starts

A start of 1,000 nodes still had two elections in its first 12 s. `BenchmarkFleet` had none, because it started its agents one by one. It now starts them together.
The cause is the same queue: 1,000 TLS handshakes are 0.4 s of a fast core, they all become ready at once, and a Raft heartbeat passes that queue several times on each side.

Handshakes and replies now each pass a turnstile: a mutex whose holder yields once. Those that wait are parked, so the queue for the core stays short, and no
count or rate has to fit the machine. It replaces the waking in batches of eight. A limit on open handshakes would have let one silent peer hold a place.

With all three controllers and a busy loop on one core, to stand in for slow machines, the leader stood still for up to 817 ms and fell. With the turnstile the longest pause was 156 ms and it stayed.
The first map came after 4 s in both. It has not run on 1,000 real nodes since.

## The last member to use a version

On 1,000 nodes one version of three took 2.6 s, against a target of 2. I could run only 96 node processes on eight cores: `epochs --fill 20000 --summaries 5000 --versions 10`, one run each.

| | before | after |
|---|---|---|
| the median member | 0.48 to 0.65 s | 0.34 to 0.65 s, and under 0.45 in seven of ten |
| the last member | 0.73 to 1.72 s | 0.59 to 2.19 s |

The last member's time grew with the plan and the median's did not, so I blamed the members that were folding their log into a whole plan inside the save. They now do that when no save waits, and compress
what they write. Leaves also share their regular expressions, which this benchmark's lack. **The worst case did not improve,** so that was not its cause here, or not the only one. My next guess is that nodes which
have the version take the shared cores to start its summaries, or to fold. That would be smaller on separate machines. The target is not shown to be met.

## One clock

Three counts had each dealt with a change of leader in its own way. A node's absence was added up in the map, which cost a map version
every 5 s while any node was down. Idleness was recalled by the gateways, so a restart reset it and a dead gateway turned it off. Minimum life
began again with each leader.

Now there is one clock, which counts the time for which leaders have listened. It stands during a stall or an election, and no two machines'
clocks meet. A reading goes into every log entry, and into an empty one every 5 s, or every second while a node is down. Keeping it in the map alone would have been simpler, but that
is a write on 1,000 disks every 5 s. The map takes a reading only when it changes anyway, which is what a controller with an empty disk goes on from.

The planner logs its notes whole: a few bytes for each summary. Logging only changes would be smaller, but needs a second format for snapshots
and a rule for each transition. Whole notes are paced to 16 KiB a second, so the largest plan's are under a minute old.

The empty entry has a second use: a leader that cannot commit finds out within 5 s, and `status` says so.

## Full disks

hashicorp/raft panics if it cannot save a term, so that write now waits until the disk works, and the member meanwhile neither votes nor stands.
At shutdown the waiting goroutine exits, since an error would panic and a success would be a lie. A disk with room for a term but not for an entry
would win elections and fail over and over, so any failed write stops it voting until a test file of that size can be written.
My first version left the old leader silent: it could not record the new term, so it never learned whom to tell of its trouble. It now tells all.

A gateway with a full disk was meant to step aside. But its own disk has never been what keeps its version from going back: it may be lost at any
time, and the witnesses cover that. So it goes on with new plans in memory and reports the trouble. Failing `/-/ready` would have turned a full
log partition on every gateway into an outage of writes.

## A stopping gateway

It served for a fixed 5 s and then closed its idle connections, which races with a client that is just sending. Turning keep-alives off at the
start of the notice has the same race, only sooner. Now each reply in the notice says `Connection: close`, so clients close their own, and
the port stays open until none has come for a second, for at most 10 s.
