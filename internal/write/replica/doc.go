// Package replica is the primary-backup protocol of one node, for all of its shards. It has no I/O, goroutines or timers.
//
// # Driving it
//
// A Node is not safe for concurrent use. The caller feeds it maps (SetMap), frames (Receive, and Arriving for a slow one), writes (Submit),
// reads (Ask) and a Tick every TickEvery, and calls Flush after each. It takes one Work at a time to the disk and returns it with Finish, and
// its slower tasks with FinishLate. It takes Proposals to the controller. The Node speaks back through Env. Frames may be lost, repeated, delayed or reordered.
//
// # What it guarantees
//
// A write that resolves as Committed is durable on every member of the shard's view. The primary has applied it, and the
// others do so before their next read (Task.MayDefer). A read made under a Permit that is afterwards Confirmed since its
// beginning has seen every write that was committed before that. Both hold
// under any crashes, pauses, partitions and clocks, while at most one member of a view has lost data. A Permit that is
// only Valid does as well if clock rates differ by under 5%.
//
// # Why
//
//  1. An epoch has one primary, and it is one process: the view names the primary's token, which a restart changes. So a
//     position is written once, and two logs that share a position share everything before it.
//  2. A primary commits only what every member has, and every node that it has proposed to add. So whoever a view
//     trusts holds all that was committed, and any of them may lead the next epoch.
//  3. An epoch opens with an empty entry, written once all members have accepted the view, and nothing commits before
//     that entry does. So of two logs the one that ends later, by epoch and then index, lacks nothing committed that
//     the other has.
//  4. A log is cut only where it differs from that of a trusted member in the same epoch, never to a commit mark.
//  5. A member answers reads under leases from a cluster.Minority of the others: one, in a view of up to four. No more
//     former members than that, View.Dropped, may still believe that they are in the view. So one of the grantors of
//     each is a member, and accepts the view only once its own grants have lapsed. A joiner neither gives nor gets a
//     lease until a view with it has opened. Twins give each other none, so both may be among the dropped.
//     While a view grows, each member holds leases by the rules of the old view or of the new, so a zone may go if both allow it.
//  6. A restarted replica neither answers, grants leases nor lets anything commit until it is trusted again: when a view names its new token; or, without a controller, when it has caught
//     up and at least two other members, which must be all of them, confirm that the epoch is current.
//  7. No write is logged under a view that is Fresh, and no empty log leads from one that is not. Only an operator
//     who accepts a loss makes a shard Fresh again.
//  8. If every member has restarted, the best of two intact logs leads, or the best of all. In a view of two, one log does if
//     it has an entry from since the view shrank, and reaches the Seal of the very process that the view names.
package replica
