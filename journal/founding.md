# A cluster is founded only when told

## The problem

A controller with an empty folder founded a cluster once `--nodes` empty nodes had joined. When every member restarted without its volume, that new cluster
answered queries with nothing, and took writes that vanished when the volumes returned: a model's script lost 300 of 450 acknowledged samples.

Take that run, and one in which the old cluster never existed. Every process has the same flags, disk and messages in both, so it acts the same.
We had concluded from this that no fix was possible. That was wrong: it only shows that the first start needs an input that later ones lack.

## Options

| option | outcome |
|---|---|
| a longer wait | the silence can be longer |
| wait for an empty gateway too | gateways often have no lasting disk |
| a flag for the first start | it stays in the unit file, and the emptied controller has it too |
| a command, given once | **chosen**: `tidemark init`. It costs every new installation one step, and existing clusters nothing |
| a flag that holds a time | **chosen** for unattended installs: `--init-until`, at most a day ahead, so that a forgotten one expires |

None was timed, since all act once.

## Details that mattered

- The command is not stored. It founds the cluster in the round that takes it, or is refused, and the client repeats it. A stored word could found a cluster days later.
- It still yields to a member that has an earlier cluster's data.
- A time too far ahead refuses only a first start. On a later one the flag is ignored, so that a clock which is far behind cannot keep a controller down.
- `up` passes the flag until its cluster has been ready once. The launchers of tests and benchmarks pass it as a variable, which earlier releases ignore.
- The controller's first second of listening, which stood in for the operator's word, is gone.

## Flags that come too late

`--shards` and `--spread` were ignored without a word in an existing cluster. Refusing to start would turn an edited manifest into a loss of all controllers.
So each controller's flags are in the map, and the log, `status` and `up` name those that have no effect. The flags have no default value, or leaving one out would count as a change.

## The tenant header

`X-Scope-OrgID` was ignored, so two tenants' counters merged and a rate of 2 read 48,885. The check sits in the guard that every route passes, so no route can forget it.
The status is 403, since 400 means that a write's valid samples were kept. The name is in the map, so that all gateways agree, and it changes only while the controllers' flags do not contradict each other.
