# Upgrading member by member, with a way back

## The problem

[Tagged fields](formats-that-grow.md) let two releases tell that they differ. They do not stop the newer from writing a log entry that the older must refuse, and
then a replica is lost and no member can go back. Something has to say when new formats begin.

## One step or two

The plain design is one number in the map: the leader checks that every member runs the new release, and raises it. We did not build it, because of two gaps.

- A member can be taken back between its last heartbeat and the commit. It is then locked out of a cluster that said it could go back.
- A primary can hear of the level a second before its follower, and send it a new entry. The follower's folder then holds what its own record denies.

So finalize only sets a target. Members record it and say so in their heartbeats, and the level is the lowest that any member has recorded. The same rule raises the level after a
full stop, and after an interrupted finalize, with no further command. It costs one more round of heartbeats.

The record is a file of its own. A field in `identity` was the first thought, but on some file systems that file's time of change is what tells a folder from its copy.

## Who may connect

The first hello asked only that two releases share a level. That let the old release talk to a finalized cluster, since the new one still has the old level. It also let in the release after next
before anyone had finalized. Now each side also says which level it is at, and the other must have it.

## The same result on both releases

Applying an entry never looks at the level, because replicas learn of it at different log positions. The writer looks, and puts a section in the entry. A level in each entry's stamp would have done
too, at a byte an entry for ever. A recorded log of 200 entries with their results catches a release that changes an old entry's meaning. It covers the stored streams, and not the
choice among a pair's, which is made when they are read.

## A second release to test with

There is only one release with levels, so the test makes the next. Build tags would have left hooks in the write path and the store. `go build -overlay` edits eight files as the compiler reads them,
and the edits double as the example of how to change a format. The price is that renaming one of their anchors fails the test, with a message that says so.

Three mistakes were planted in the made-up release, and the test caught each.

| used before finalize | what failed |
|---|---|
| the message's field | a write got 503 once the first machine was upgraded |
| the log entry's section | an old replica never became ready again |
| the checkpoint's section | the first node that went back did not start |

With no mistake it passed 8 runs of 8, two at a time on two cores, in 84 to 94 s and with about 17,000 requests each. No request is retried.

Release 0.3.0 was also started on a cluster that this build had opened, in each role and through `up`. It stopped at the identity's version, and all 103 files kept their bytes.
