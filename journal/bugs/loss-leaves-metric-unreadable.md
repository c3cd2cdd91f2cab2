# After `accept-loss`, a gateway cannot read a metric whose move only it remembers

Open. **Found by** the model that tested losses after a move. 0.4.0 has it too.

**How it shows.** A metric switches while the controller is down, the nodes go back to before the move, and the loss is accepted. Its queries get 503 until the gateway restarts, while `status` passes.

**Cause.** Not traced, and no fix was tried. The gateway probably routes by a grid that neither the map nor any shard has.

**Test.** `TestKnownAGatewayCannotReadAMetricWhoseMoveOnlyItRemembers`. A first version put the controller back with the nodes, and did not show it.
