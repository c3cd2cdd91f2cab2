# A controller that cannot join its group looks healthy

**Found by** a model that tested the manual. With a mistyped secret it passed `/-/ready`, and no alert was pending.

**Cause.** A controller is ready while its peers have not started, so that an ordered start can go on. It took a failed handshake for such a peer. No metric said whether it was in its group.

**Fix.** A peer with another secret does not count as one that has yet to start. `TidemarkControllerOut` reads the new `tidemark_controller_in_group`. `status` shows the controller as down, and still exits with 0 while another leads.

**Tests.** `TestAControllerWithAnotherSecretIsNotReadyAndRaisesAnAlert`.
