#!/usr/bin/env bash
# Usage: members.sh GATEWAY_URL DATASET, on a dataset with the schema members.avsc.
set -euo pipefail
url="$1/v1/datasets/$2"

# The deadline keeps a request that is delivered late from undoing a newer write.
saved=$(curl -sS --fail-with-body "$url/write" --max-time 40 -H "Tarn-Deadline: $(($(date +%s) + 40))000" -d '{"writes": [
  {"key": 17, "value": {"connections": 3, "embedding": [1, 0]}},
  {"key": 18, "value": {"connections": 4, "embedding": [0, 1]}},
  {"key": 17, "set": {"connections": 5}}]}')

# With the write's session, a read in any region shows the write.
session=$(sed 's/.*"session":"\([^"]*\)".*/\1/' <<<"$saved")

curl -sS --fail-with-body -w '\n' "$url/get" \
  -d '{"keys": [17, 99], "fields": ["connections"], "session": "'"$session"'"}'
curl -sS --fail-with-body -w '\n' "$url/score" \
  -d '{"keys": [17, 18], "field": "embedding", "query": [0, 2], "metric": "cosine", "top_k": 1, "session": "'"$session"'"}'
