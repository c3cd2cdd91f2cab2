# Stale markers that came first let any number of series past a quota

**Found by** a model that tested the walls between tenants.

**How it showed.** Under a quota of 100, markers for 20,000 unknown series were stored, and then their samples, with no 400.

**Cause.** A marker takes no room, since it may have overtaken its series' samples. Its series was then stored and known to the gateway, and passed for one that had ended and may come back unasked.

**Fix.** A series has got in only once it has had a value. A shard marks a series that has had nothing but markers, and leaves it out when a gateway asks which are live. A gateway keeps no ref from a define that had no value.

| option, reasoned and not built | why not |
|---|---|
| markers take room | A series that has ended is in no count, so the room is free again at the next one. And a rollout could lose markers. |
| go by "one sample, which is a marker" | It needs no mark, but a second marker, or a pair's, would get round it. |

**What stays.** The mark is not saved, and a new primary recalls the keys of all its series. So markers that are followed by a node's restart or a failover before their values can still get in.

**Cost.** An append that is not steady sets one bit. Until its first value, each marker of such a series is sent with its labels.

**Test.** `TestASeriesThatOnlyHadMarkersMeetsTheQuotaAtItsFirstValue`.
