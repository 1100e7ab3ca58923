# What the measuring scripts share. They need psql, curl and jq.
shoal=${SHOAL:-bin/shoal}
dir=$(mktemp -d)
cluster_dir=$dir/cluster

# Jobs are ended before their folder is deleted.
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT

# start_cluster FLAGS... runs `shoal local` in $cluster_dir until the script ends.
start_cluster() {
	local ready
	exec {ready}<> <(:)
	"$shoal" local --dir "$cluster_dir" --base-port 0 "$@" >&"$ready" &
	read -r -t 120 -u "$ready" _
}

# node ID FIELD prints one of a node's fields in cluster.json.
node() { jq -r ".nodes[] | select(.id == $1) | .$2" "$cluster_dir/cluster.json"; }

sql() { psql -qAt "$(node 1 sql_url)" -c "$1"; }

# start_bench FLAGS... starts a benchmark, whose JSON report will be $dir/report.
start_bench() {
	"$shoal" bench --cluster "$cluster_dir" --json "$@" >"$dir/report" 2>"$dir/progress" &
	bench=$!
}

# await_second N returns once the benchmark has shown its Nth measured second.
await_second() {
	until grep -q "^ *$1 s " "$dir/progress"; do
		kill -0 "$bench"
		sleep 0.05
	done
}

# seconds_since START takes an earlier $EPOCHREALTIME.
seconds_since() { jq -n "($EPOCHREALTIME - $1) * 10 | round / 10"; }

# metric_sum NAME adds up the nodes' counters shoal_NAME_total.
metric_sum() {
	jq -r '.nodes[].http_url + "/metrics"' "$cluster_dir/cluster.json" |
		xargs curl -s -H "Authorization: Token $(jq -r .token "$cluster_dir/cluster.json")" |
		awk -v name="shoal_$1_total" '$1 == name { sum += $2 } END { print sum + 0 }'
}
