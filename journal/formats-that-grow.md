# Messages and files that can grow

## The problem

Every release up to 0.3.0 needed all members stopped together. About eight families of messages began with a version byte that had to match, and
a mismatch counted as bad input. With one constant raised, a controller made every member exit within 0.2 s, and one node of three failed 56 of 100 queries with 400.
A checkpoint's state ended in two lists that ran to its end, so nothing could be added to it either.

## The race

Three ways to give the hot messages tags: Protocol Buffers' own generator, vtprotobuf, and Protocol Buffers' wire format through `protowire` with our own structs
(`wire.Field`). Each figure is one encode and one decode, including the copy into and out of generated structs. They are medians of six alternating runs on one core of a
busy 32-core Xeon, with 95% intervals of 10 to 39%. The losers are in the commit "wire: race generated Protocol Buffers against tagged fields".

| µs, and allocations | packed, as in 0.3.0 | protobuf | vtprotobuf | `wire.Field` |
|---|---|---|---|---|
| a write frame of 8 entries | 1.56, 2 | 6.68, 26 | 3.01, 18 | 1.51, 1 |
| its reply | 3.52, 2 | 5.93, 18 | 3.71, 18 | 2.46, 2 |

Generated code allocates each nested message, and the plain generator also copies each payload. It added 2,168 lines for these four small messages, and a generation step.
`wire.Field` won. It has no schema file, so nothing but review stops a number from being reused.

The other messages, before and after:

| | µs before | µs after | bytes before | bytes after |
|---|---|---|---|---|
| read request | 0.91 | 0.73 | 127 | 125 |
| read reply | 1.45 | 1.14 | 371 | 371 |
| replication: heartbeat | 0.79 | 0.66 | 128 | 128 |
| replication: acknowledgements | 1.30 | 1.19 | 176 | 178 |
| a member's heartbeat | 15.7 | 14.7 | | |
| the map of 400 nodes: encode, decode | 3,970, 12,900 | 7,550, 9,880 | | |

Tags did not make anything quicker. The decoders were rewritten on the way, and most differences are within the noise. What every message has stays packed inside one field, and zero
values are left out, which is why the sizes hardly moved.

The map stays JSON, whose members are tagged already. Keeping unknown members doubled the cost of encoding it. That happens once for each version, and decoding once for each member.

## Required fields

Protocol Buffers skips every unknown field. That is wrong here: a node that skipped a tenant or a new kind of join would answer another question, and say nothing.
So a field is required unless its number says otherwise, and a mistake makes a member unavailable instead of wrong.

## What an audit of the first pass found

- A node that could not compile a leaf's expression called it invalid, so a new function would have given 400. It now refuses the call, and another replica is asked.
- A request for registers, written in the same hour as the tags, already answered "invalid" to an unknown field.
- A partial result of another version failed its query as if the query were at fault.
- A controller told a member with an unknown role to exit.
- Telemetry still had an exact version. The planner would have been blind for the length of each upgrade.

Cache messages between gateways still need equal builds, on purpose: a cached step must not outlive a fix to its function.

## Stored data

The first plan was to change the key of every stream now, with tenant, replica and kind in it. That rewrites every segment for features that do not exist yet.
Instead each file got tagged sections, and [their numbers are reserved](../docs/internals/formats/growth.md#room-in-stored-data). A tenant and a replica are labels, so keys already tell them apart.
Each file takes the new form when it is next written. There is no migration step to crash in, only old and new files side by side, which `TestAnUpgradeSurvivesCrashes` makes from each released format.
