# A deletion that waited in a paused gateway deleted later samples

**Found by** the third model that recorded clients' requests.

**How it showed.** Behind HAProxy, a deletion was given up and run again elsewhere. When the gateway went on, it removed 80 of 120 corrected samples.

**Cause.** A request was dated when the gateway read it.

**Fix.** A gateway notices its pauses, [as for writes](paused-gateway-undoes-delete.md).

**Test.** `TestRequestsThatWaitedInAPausedGatewayUndoNothing`.
