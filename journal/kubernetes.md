# The Kubernetes manifests

**The problem.** There was no image or manifest. A trial that imitated pods found that ordered starts never got the first pod ready, and that a rolling restart gated on `/healthz` stopped all appends for 25 s.

| question | options | choice |
|---|---|---|
| How a node learns its zone | A StatefulSet for each zone works on any version, but a new image rolls all three at once, which stops a majority. An init container that reads its machine's label needs a cluster-wide right. | One StatefulSet, and the label that Kubernetes 1.35 copies to pods. On an older version the variable is empty, so a node now refuses an empty zone. |
| How `--create` is given once | Editing the arguments afterwards rolls the registry, and is easily forgotten. | An optional ConfigMap that overrides one variable. Deleting it restarts nothing. |
| Shared memory | The machine's own `/dev/shm` would outlast the pod too, but restricted namespaces forbid it, and two nodes there would have the same path and so the same note. | An `emptyDir` in memory. |
| Liveness of a member | `/healthz` is 503 while it rightly waits for others. | None. |

There was no container engine to try them on, so `KubernetesTest` runs the pods as processes in namespaces. In one run of each on four busy cores, an update of both sets to new addresses failed 16 of 1,368 appends when it was gated on `/healthz`
and names were cached for 30 s, and 0 of 437, the slowest in 990 ms, with `/readyz` and the short cache. The two changes were not measured apart. The test reports those figures and asserts only that nothing is lost, since they depend on the machine.

The schemas of the `kubernetes-models` package accept unknown fields, so a misspelt key would pass. The test notes which keys the validator reads, and fails on any other.
