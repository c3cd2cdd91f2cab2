# A pod that stays Pending raises no alert

**Found by** the model that used only the manual. A controller and a gateway were missing for a minute, and none of the 25 alerts was even pending.

**Cause.** `TidemarkMemberDown` was `up == 0`. Tidemark's own discovery lists dead members, but a PodMonitor does not list a pod with no address.

**Fix.** Gateways export `tidemark_members_down` for each member, and the alert also fires for one of those that is no target. The leader's count of them was not enough, since it names nobody, and forgets a gateway after `--rebuild-after`.

**Test.** `TestAMemberThatIsNoTargetIsNamedAsDown`.
