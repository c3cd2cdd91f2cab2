# Idle connections to status routes took a gateway's last file descriptors

**Found by** the model that checked the record of requests.

**How it showed.** With a limit of 1,024 files, about 1,000 kept connections that had each read `status/tsdb`, `cluster` or `/-/ready` left a write unanswered.

**Cause.** Only Prometheus' read routes closed their connections from half of the limit.

**Fix.** The server does that for every request, also one that gets 401 or 404, and only an admitted write is exempt.

**Test.** `TestReadsLeaveFileDescriptorsToWrites`.

**Cost.** None below half of the limit.
