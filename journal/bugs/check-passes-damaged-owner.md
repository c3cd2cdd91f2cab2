# `restore --check` passed a damaged owner

**Found by** the model that tested the operator's tools. With `owners/000000000001` cut short, the check called the backup whole. 0.4.0 does too.

**Cause.** It read only the heads and their objects. **Fix.** It also reads the last owner. `TestACheckNamesADamagedOwner`.

**Open.** A shard reads the owner only if it has no sound head. It then cannot tell whether another cluster has taken the bucket over, and does not save, even with `--overwrite`.
No fix was tried. `TestKnownADamagedOwnerKeepsAShardWithNoSoundHeadFromSaving`.
