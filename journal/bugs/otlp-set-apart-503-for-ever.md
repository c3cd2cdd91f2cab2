# An OTLP batch got 503 for ever once its streams were set apart

**Found by** the third model that tested senders.

**How it showed.** 6,500 histogram points had 200 at a gateway of 512 MiB. After a library's upgrade the same batch got 503 at every try, and only its `_count` series were stored.

**Cause.** Series that are set apart go again with longer labels. Those counted towards the request's limit, on top of the labels of earlier rounds, and were found too many when a part was stored already.

**Fix.** A request gives back the room of labels that have been sent, and sends the others in as many rounds as it takes. It may hold an eighth more than its limit meanwhile.

**Test.** `TestARequestThatFitsStillDoesWhenItIsSetApart`.
