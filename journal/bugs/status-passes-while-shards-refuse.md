# `status` exited with 0 while every shard refused reads

**Found by** one of the models that tested 0.2.0, which saw it once and left it as a lead.

**Cause.** `status` judged only the controllers' map, which says nothing of whether a gateway can reach the shards.

**Fix.** If all else is well, it asks the gateway's `/-/ready`, and exits with 3 and that answer's text. It costs one request.

**Test.** `TestStatusFailsWhileTheGatewayIsNotReady`, on a mock. The state that was seen was not reproduced on a cluster.
