# A write that its sender had given up brought deleted samples back

**Found by** the model that tested replication. A sender timed out at a gateway that was cut off, and wrote through another. The samples were deleted, and came back when the cut healed.

**Cause.** As in [abandoned-delete-strikes-later](abandoned-delete-strikes-later.md): the fence stopped the entry, and the gateway sent it again under the new one.

**Fix.** A round starts from the fences that its oldest request began with. A write passes a deletion that [selects its series](deletes-in-a-row-starve-writes.md) only if that came within a second of its beginning.
Otherwise it gets 503. Watching for the sender's hang-up lost to this, since a cut can lose that too.

**Test.** `TestAWriteThatIsHeldUpBringsNoDeletedSampleBack` in internal/write/host.

**Cost.** A sender that gives up, writes elsewhere and has the series deleted, all within a second, was [not covered at first](abandoned-write-undoes-quick-delete.md).
