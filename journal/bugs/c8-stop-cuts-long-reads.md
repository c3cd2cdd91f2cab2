# A gateway that stopped cut off long reads

**Found by** the model that listed the promises, as a contradiction between two pages.

**How it showed.** Requests in progress got 18 s after the notice, and a read may take two minutes. So a planned restart could fail one.

**Cause.** The time was chosen to fit Kubernetes' default grace period.

**Fix.** They get 130 s, and the manifest gives a gateway 150 s. A gateway with nothing in progress stops as soon as before.

**Test.** `TestAStoppingGatewayFinishesALongRead`.

**Cost.** A long read, or a stalled client, can delay a gateway's stop.
