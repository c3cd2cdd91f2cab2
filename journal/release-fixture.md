# A fixture with every stored thing

The fixture had samples, pairs, imports and a deletion. It lacked rules, alerts, tenants, quotas, exemplars, suspects, bans, a widened metric, a controller's snapshot and a bucket. Each is now a row of `storedFeatures`
or a step of `makeFixture`, and a fixture lists the rows that it has. All of them opened at the first try.

| attempt | size | why |
|---|---|---|
| all in the phase with a checkpoint each second | 1.7 MB | the bucket kept a manifest for each second of the wait for a snapshot |
| the snapshot in the second phase | 1.5 MB | each move logged 12,000 empty slices, because its shards' history began in 1971 |
| one move, before any old sample | 0.34 MB | |

It has no move in progress, no saved summary steps and no mirrored log of a single node. Its checks are meant to pass on any later date: alerts keep their start through any outage, and the local retention is 50 years.
That was only tried with a fixture under an hour old.
