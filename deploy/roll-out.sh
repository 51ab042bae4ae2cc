#!/usr/bin/env bash
# Replaces Tarn's outdated pods on Kubernetes, one at a time in the whole cluster, and role by role in an upgrade's order.
# Kubernetes itself would roll all StatefulSets side by side. This keeps no state, so it can be stopped and run again.
set -euo pipefail

readonly NAMESPACE=${TARN_NAMESPACE:-tarn} PAUSE_S=${TARN_ROLL_OUT_PAUSE_S:-2}
readonly SET='set,{.spec.template.metadata.labels.role},{.metadata.name},{.spec.replicas},{.status.updateRevision},{.metadata.generation},{.status.observedGeneration}'
readonly POD='pod,{.metadata.name},{.metadata.ownerReferences[0].name},{.metadata.labels.controller-revision-hash},{.status.conditions[?(@.type=="Ready")].status},{.metadata.deletionTimestamp}'

list() {
  kubectl get --namespace "$NAMESPACE" "${@:2}" --output "jsonpath={range .items[*]}$1{\"\\n\"}{end}"
}

# Prints "delete POD", "wait REASON" or "done". An outdated pod may go once all others of its role are ready, so a
# release that doesn't start can be taken back.
next_step() {
  { list "$SET" statefulsets && list "$POD" pods --selector "app=tarn,role=$1"; } | awk -F, -v role="$1" '
    $1 == "set" && $2 == role { wanted += $4; revision[$3] = $5; if ($6 != $7) unseen = $3 }
    $1 == "pod" {
      outdated = $4 != revision[$3] && $6 == ""
      if ($5 == "True" && $6 == "") { ready++; if (outdated) running = $2 }
      else { unready = unready " " $2; if (outdated) broken = $2 }
    }
    END {
      if (unseen) print "wait Kubernetes to take in the change of " unseen
      else if (broken && ready == wanted - 1) print "delete " broken
      else if (ready < wanted) print "wait" (unready ? unready : " a new pod")
      else if (running) print "delete " running
      else print "done"
    }'
}

if [[ -z $(list "$SET" statefulsets) ]]; then
  echo "The namespace $NAMESPACE has no StatefulSets. Set TARN_NAMESPACE, or choose another kubectl context." >&2
  exit 1
fi
for role in log controller server gateway; do
  last=
  while true; do
    step=$(next_step "$role")
    case $step in
      done) break ;;
      delete*) kubectl delete --namespace "$NAMESPACE" pod "${step#delete }" ;;
      *)
        [[ $step == "$last" ]] || echo "Waiting for ${step#wait }"
        sleep "$PAUSE_S"
        ;;
    esac
    last=$step
  done
done
echo "Every pod is up to date and ready."
