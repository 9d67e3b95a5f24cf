#!/bin/sh
# Usage: restart_pods.sh NAMESPACE RELEASE
# Evicts each pod of the Helm chart that has an outdated template. The disruption budget refuses an eviction
# while another pod is not ready, so this waits. It is safe to interrupt and to repeat.
set -eu
namespace=$1 release=$2

while true; do
    state=$(kubectl get statefulset "$release" --namespace "$namespace" \
        --output jsonpath='{.metadata.generation} {.status.observedGeneration} {.status.updateRevision}')
    read -r generation observed_generation revision <<END
$state
END
    if [ "$generation" = "$observed_generation" ]; then
        pods=$(kubectl get pods --namespace "$namespace" --output jsonpath='{.items[*].metadata.name}' \
            --selector "app.kubernetes.io/name=fedkin,app.kubernetes.io/instance=$release,controller-revision-hash!=$revision")
        [ -n "$pods" ] || exit 0
        for pod in $pods; do
            printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}}' "$pod" |
                kubectl create --raw "/api/v1/namespaces/$namespace/pods/$pod/eviction" --filename - >/dev/null &&
                echo "Evicted $pod."
        done
    fi
    sleep 5
done
