#!/usr/bin/env bash
# operation-times.sh BUILD_FOLDER SCRATCH PORT ROWS...: times a push, a backup, a restore, a growth and an erasure. See restores.md.
tarn=$1/tarn dir=$2 port=$3
shift 3
export TARN_CLUSTER=$dir/cluster.toml TARN_CROWDED=''
timed() {
  TIMEFORMAT="$1 %1R (CPU %1U),"
  shift
  { time "$tarn" "$@" >"$dir/out" 2>&1 || tail -3 "$dir/out"; } 2>&1 | tr '\n' ' '
}
"$tarn" local up --regions 1 --dir "$dir" --port "$port" >/dev/null 2>&1
for rows; do
  head -c $((rows * 150)) /dev/urandom | base64 -w 200 | awk 'BEGIN { print "id,text" } { print NR ",x" $0 }' >"$dir/rows.csv"
  printf '%s rows: ' "$rows"
  "$tarn" dataset create pushed --key id --partitions 4 >/dev/null
  "$tarn" dataset create expiring --key id --partitions 4 --ttl 1d >/dev/null
  timed push push pushed "$dir/rows.csv"
  timed backup export pushed "$dir/pushed.backup"
  timed restore restore pushed "$dir/pushed.backup" --confirm
  timed erase erase pushed 17
  timed grow dataset grow pushed --partitions 16
  timed verify verify pushed
  "$tarn" dataset delete pushed --confirm >/dev/null
  timed write write expiring "$dir/rows.csv"
  timed backup export expiring "$dir/expiring.backup"
  timed restore restore expiring "$dir/expiring.backup" --confirm
  head -c 60 "$dir/out"
  "$tarn" dataset delete expiring --confirm >/dev/null
  rm "$dir"/*.backup
  echo
done
"$tarn" local down --dir "$dir" >/dev/null 2>&1
rm -rf "$dir"
