# A damaged manifest kept a whole backup from being restored

**Found by** a model that tested the operator's tools on 0.2.0.

**How it showed.** One flipped bit in `manifest`: 0 of 1,000 series were restored, though every part was whole.

**Cause.** The restore gave up without the list of parts.

**Fix.** If the manifest is damaged or missing, and the backup is not unfinished, every part whose frames check is restored. The exit code is 1, since nothing can show that all parts are there.

**Cost.** The parts are then read once more. **Test.** `TestThePartsAreRestoredThoughTheManifestIsLost`.
