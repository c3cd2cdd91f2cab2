# A firing behind a gateway that is silent for over a minute is never sent

**Found by** the model that tested [the fix for a shorter silence](silent-gateway-loses-firing.md). It is open, and 0.4.0 has it too.

**To repeat it.** Run three gateways and an Alertmanager, with `errors > 0` as an alert with `for: 10s` and an interval of 1 s. A sender writes `errors` each second to one gateway, and repeats what fails.
Stop that gateway with SIGSTOP for 70 s. Let `errors` be 1 from the 8th to the 20th second of those.

**How it shows.** Every sample is stored in the end, but Alertmanager heard 0 of 12 firings. It heard all 12 if the pause took 25 s, or if the paused gateway had no sender.

**Cause.** The doubt about a silent gateway's senders ends after `maxSilence`, a minute. The replay then passes those times without their samples, and the gateway's return begins no other.

**Fix.** None was tried. A replay holds up no live evaluation, so it could wait for longer than a recording rule does.

**Test.** `TestKnownAFiringBehindAGatewayThatIsSilentForOverAMinuteIsNeverSent`.
