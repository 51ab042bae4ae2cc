#!/usr/bin/env bash
# Gives each StatefulSet on Kubernetes a Secret of its own name, with the keys of its pods. Run it again when keys change.
set -euo pipefail

readonly NAMESPACE=${TARN_NAMESPACE:-tarn}
if [[ $# != 1 ]] || ! compgen -G "$1/*-[0-9]*.pem" >/dev/null; then
  echo "Give the folder with the nodes' keys, such as common/security/nodes." >&2
  exit 2
fi

# A pod is named after its set, with a number.
for set in $(find "$1" -name "*.pem" | sed -nE "s|.*/(.+)-[0-9]+\\.pem$|\\1|p" | sort -u); do
  files=()
  for file in "$1/$set"-*.pem; do
    [[ ! ${file#"$1/$set"-} =~ ^[0-9]+\.pem$ ]] || files+=("--from-file=$file")
  done
  # A plain apply would copy the keys into an annotation, which holds only 256 KiB.
  kubectl create secret generic "$set" "${files[@]}" --dry-run=client --output json |
    kubectl apply --server-side --namespace "$NAMESPACE" --filename -
done
