# What the measuring scripts share. They need psql, curl and jq.
shoal=${SHOAL:-bin/shoal}
dir=$(mktemp -d)
cluster_dir=$dir/cluster
# target says which nodes a benchmark uses.
target=(--cluster "$cluster_dir")

end_jobs() {
	kill $(jobs -p) 2>/dev/null || true
	wait
}
# Jobs are ended before their folder is deleted.
trap 'end_jobs; rm -rf "$dir"' EXIT

# start_cluster FLAGS... runs `shoal local` in $cluster_dir until the script ends.
start_cluster() {
	local ready
	exec {ready}<> <(:)
	"$shoal" local --dir "$cluster_dir" --base-port 0 "$@" >&"$ready" &
	read -r -t 120 -u "$ready" _
}

# start_pinned_cluster NODES gives each node a core, and keeps the script to the other cores.
start_pinned_cluster() {
	start_cluster --nodes "$1" --cores-per-node 1
	taskset -pc "$1-$(($(nproc) - 1))" $$ >/dev/null
}

# node ID FIELD prints one of a node's fields in cluster.json.
node() { jq -r ".nodes[] | select(.id == $1) | .$2" "$cluster_dir/cluster.json"; }

sql() { psql -qAt "$(node 1 sql_url)" -c "$1"; }

# restart_node ID FLAGS... returns once a node that had ended serves again. $! is its process. PROGRAM replaces its program.
restart_node() {
	local argv url
	mapfile -t argv < <(node "$1" 'argv[]')
	argv[0]=${PROGRAM:-${argv[0]}}
	url=$(node "$1" http_url)/ready
	"${argv[@]}" "${@:2}" &>>"$(node "$1" log)" &
	until curl -sf -o /dev/null "$url"; do kill -0 $! && sleep 0.1; done
}

# load_history FLAGS... gives the empty table of readings sealed history.
load_history() { go -C "$(dirname "$0")" run ./history "$@" $(jq -r '.nodes[].sql_url' "$cluster_dir/cluster.json"); }

# start_bench FLAGS... starts a benchmark, whose JSON report will be $dir/report.
start_bench() {
	"$shoal" bench "${target[@]}" --json "$@" >"$dir/report" 2>"$dir/progress" &
	bench=$!
}

# await_second N returns once the benchmark has shown its Nth measured second.
await_second() {
	until grep -qs "^ *$1 s " "$dir/progress"; do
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

# print_timeline summarises the benchmark's report, with a figure for each second, and the
# nodes' counters. A dash stands for a failure.
print_timeline() {
	jq -r -f "$(dirname "$0")/summary.jq" "$dir/report"
	jq -r '
		def row(name; field): "\(name): \([.timeline[] | field | if type == "number" then round else "-" end] | join(" "))";
		row("answers"; .queries), row("p99"; .p99_ms), row("write max"; .write_max_ms),
		"most memory: \([.timeline[].store_memory_bytes] | max / 1048576 | round) MiB"' "$dir/report"
	for name in false_alarms elections read_waits router_hedges router_stalls; do echo -n "$name $(metric_sum "$name") "; done
	echo
}
