# Kubernetes

## Problem

An operator's trial found no chart, and five obstacles to writing one. `bootstrap` had to run exactly once on each volume, which fits no pod template.
`node.toml` mixed secrets and settings. Peers and etcd reloaded certificates, but the clients' port did not. The cache took half of the host's memory
inside a smaller cgroup. `cluster init` always created its own CA.

## A bootstrap that cannot found a second cluster

Empty volumes look the same in a new cluster and in one that has lost everything. A second founding would reuse the cluster id and assign versions again.
The options were compared by reasoning, and only the last was built.

| Permission to found | How it founds a second cluster |
|---|---|
| An empty volume, and no peer answers | All volumes are lost |
| `.Release.IsInstall`, or an install hook | A reinstallation. Tools that only render the chart always see an installation |
| A one-time Secret that pods delete | The operator applies the manifests again. Pods also need API access |
| The UIDs of the claims | A volume is emptied and keeps its claim |
| A random id in a file on the volume | Snapshots from before the founding are restored |
| A request from the workstation to waiting nodes | It is safe with a record of ids, but needs a new route, and a path from the workstation to each pod |
| **A random id in the init container's memory, recorded once in the cluster directory** | Only if the operator deletes that record, or uses a copy of the directory without it |

The ids travel through `kubectl logs` and return through the ConfigMap. They are not secret, since a process accepts only the id that it drew itself.
The costs are a second `helm upgrade`, and that a pod which restarts in between is no founder. A minority of such pods joins as after a lost disk,
which the test covers. The founders are excluded from the pod template's checksum, since a rollout would discard the ids.

## Other decisions

| Decision | Reason |
|---|---|
| One StatefulSet | One for each node could pin zones and mount only its own key, but an upgrade would restart all at once. So members have no zones |
| Readiness is `/readyz` | Rollouts and the disruption budget must wait for the repair. The Service shares that probe, and so loses stale reads. Publishing unready addresses would keep dead machines in the rotation |
| No resize | A replacement needs a second machine for one index, and a removed node exits, which a StatefulSet would restart. Growth alone was not built |
| The I/O threads get a new context pointer, after a check of the files each second | No kernel changes, and a handshake reads no file. Old contexts are kept, one for each renewal, because a thread may have just read the pointer |
| Under an existing CA, certificates carry the cluster's own name, and etcd requires it | Otherwise any client certificate of the company would open etcd. `--replaces` had the mechanism already |
| The CA's file is parsed and encoded again | Bundles often include the private key, and that file is copied into every store's credentials |

## Not verified

No container, kubelet, scheduler or controller ran. The tests replace DNS names by loopback addresses and mount paths by directories.
The monitoring objects were stored under definitions without a schema. The cgroup limit was tested on copies of the files' layouts, not in a limited cgroup.
