# A slow upload was cancelled although its bytes moved

**Found by** a model that tested the bucket.

**How it showed.** At 100 kB/s, a file of 8 MB was cancelled after 60 s and sent again without end.

**Cause.** The timer was reset when the SDK read the content. The SDK reads up to 16 MiB into memory before it sends any.

**Fix.** The SDK's HTTP client is wrapped, and resets the timer for each piece that it sends and for each reply. That covers the pages of a long listing too.

**Test.** `TestASlowUploadGoesOnWhileItsBytesMove`.
