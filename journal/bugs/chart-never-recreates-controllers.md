# Two lost controllers' pods are never created again

**Found by** the model that used only the manual, which played Kubernetes' ordering rule without a kubelet.

**Cause.** The controllers' StatefulSet was `OrderedReady`. Pod 1 is then created only once pod 0 is ready, and pod 0 is not ready without a second controller.

**Fix.** All three StatefulSets are `Parallel`. Readiness is unchanged, so a rolling update still waits for each controller. The field cannot be edited, so an existing install first deletes that StatefulSet with `--cascade=orphan`. That step has not been run on Kubernetes.

**Test.** `TestTwoControllersThatAreLostTogetherAreCreatedAgain`.
