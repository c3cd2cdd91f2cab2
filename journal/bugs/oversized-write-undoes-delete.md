# Later pieces of an oversized write undid a deletion

**Found by** a model that read the fix for [paused gateways](paused-gateway-undoes-delete.md), and shown by a tester on real processes.

**How it showed.** A sender gave up on a gateway in the middle of an oversized write, and its series were deleted. The remaining pieces brought samples back.

**Cause.** A request passes only the deletions that came before it, and each piece was a new request with a new date.

**Fix.** All pieces have the date and the fences of the write's arrival.

**Test.** `TestNoPieceOfAnOversizedWritePassesALaterDeletion` in e2e/operate, which found the deleted sample before.

**Cost.** Such a write gets 503 if one of its series is deleted while it lasts.
