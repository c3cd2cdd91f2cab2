# A disk that turns up long after a loss hides newer samples

**Found by** a model that tested repairs. A volume from before `accept-loss` was put back 90 epochs later. Its node then lacked all 160,000 samples that had been acknowledged since.

**Cause.** A shard remembers 64 epochs. A copy kept its own files unless the peer refuted their position, and a peer refutes nothing that it has forgotten.

**Fix.** A copy keeps its files only if the peer confirms their position. A replica that has missed over 64 epochs now copies the whole shard.

Two other callers of `Refutes` were read and left. Both guard against a loss that no operator has accepted, which is beyond the fault model. Taking a forgotten position for another history there would stop uploads after a long outage of the bucket, and would keep a full disk from freeing its room. The bucket's objects are reused only by `Holds`.

**Tests.** `TestACopyKeepsNothingOfALostHistoryHoweverLongAgoThatWas`.
