# One refused request stops all alerts

**Found by** the model that tested rules. Behind a proxy that answered 413, nothing more arrived.

**Cause.** The refused batch was in every later request.

**Fix.** Requests have at most 512 KiB. One that is refused for its content is halved, and a single alert is set aside. After any other failure than 413, an empty request shows whether the content was to blame.

**Tests.** `TestAlertsThatAreRefusedHoldUpNoOthers`.
