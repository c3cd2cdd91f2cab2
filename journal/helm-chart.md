# The Helm chart

The bare manifests set no zone, bucket, retention, TLS, token file or Alertmanager. A trial as a new user showed that, and that a shard's copies could share a zone.
No Kubernetes was at hand for the chart, so each choice favours what can be checked from rendered text. The rejected options were reasoned about, and not built.

## Founding once

| option | outcome |
|---|---|
| a `post-install` Job that runs `init` | Rejected. Argo CD runs such hooks at every sync, so pods without their volumes would be founded anew. With `--wait` the hook waits for pods that wait for it. |
| `--init-until` computed at the install | Rejected. To `helm template` every rendering is an install, so the time would never pass, and each sync would restart the controllers. |
| `init` by hand, or a fixed `initUntil` | Chosen. It costs one command. Two renderings give equal pods, which a test asserts. |

## The secret

Helm's `lookup` keeps it over upgrades, but finds nothing under `helm template`. A new secret would split the cluster at the next restart of a pod, long after the cause.
So the Secret is immutable, which makes that sync fail at once, and an upgrade that finds no Secret fails too. The price is that a generated token changes only through a second Secret.

## Zones

| option | outcome |
|---|---|
| an init container that reads its machine's labels | Rejected. It needs a cluster role, and a second image, since ours holds one program. |
| a StatefulSet for each zone | Rejected. The user must list the zones, the old volumes' names are lost, and the sets would roll at the same time. |
| the zone label that Kubernetes 1.35 copies to a pod | Chosen. An older cluster would give an empty zone silently, so the chart refuses it until `zones=false`. |

## The test

The old manifests had been checked once, by hand, and had no test. They are now test data: the chart must start on their folders.
Objects are decoded with `k8s.io/api`, which needs no download of schemas. That misses required fields and the API server's other rules.
Three StatefulSets roll at the same time, where the manual restarts role after role, so the test stops a controller, a node and a gateway together.
