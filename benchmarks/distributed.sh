#!/usr/bin/env bash
# Runs one machine's part of a benchmark on separate machines. Call it on each machine, with ssh or any other tool.
#
#   distributed.sh node   INDEX HOSTS DIRECTORY [node options]
#   distributed.sh monitor INDEX HOSTS DIRECTORY OUTPUT_DIRECTORY
#   distributed.sh load   INDEX/COUNT HOSTS DIRECTORY [bench options]
#   distributed.sh drive  INDEX/COUNT HOSTS DIRECTORY [bench options]
#   distributed.sh faults INDEX HOSTS DIRECTORY START PERIOD [node options]
#
# HOSTS is the comma-separated list of all nodes' hosts, and INDEX counts from 0. `node` runs the node of host INDEX in
# the foreground, without credentials, so use a private network. `load` and `drive` run driver INDEX of COUNT, and
# write DIRECTORY/load-INDEX.json or DIRECTORY/drive-INDEX.json for `raftsearch bench merge`. `monitor` samples the node
# of DIRECTORY into OUTPUT_DIRECTORY/monitor-INDEX.jsonl until it is interrupted. time_table.py reads all of these files.
#
# `faults` acts on the running node of host INDEX in periods of PERIOD seconds, from the Unix time START. In the second
# period it kills and restarts the node, and in the third it pauses it. The fourth is left for a slow disk. In the fifth
# it DELETES the node's data, starts it empty, and prints how long the cluster takes to be green again.
#
# Environment: RAFTSEARCH (the binary), HTTP_PORT (7701), PEER_PORT (7801), ZONE_COUNT (3), and AVOIDED_HOST, a host
# that drivers send nothing to because it is going to be paused or cut off. To rehearse on one machine, give each node
# its own loopback address in HOSTS and as LISTEN_HOST (0.0.0.0).
set -euo pipefail

if (($# < 4)); then
    sed -n '2,/^set /s/^# \?//p' "$0" >&2
    exit 2
fi
role=$1 index=${2%/*} count=${2#*/} directory=$4
IFS=, read -ra hosts <<<"$3"
shift 4
binary=${RAFTSEARCH:-raftsearch} http_port=${HTTP_PORT:-7701} peer_port=${PEER_PORT:-7801}
listen_host=${LISTEN_HOST:-0.0.0.0}
mkdir -p "$directory"

run_node() {
    local members=() host_index
    for host_index in "${!hosts[@]}"; do
        members+=("$((host_index + 1))=${hosts[host_index]}:$peer_port")
    done
    echo "$BASHPID" >"$directory.pid"
    local IFS=,
    exec "$binary" node --id $((index + 1)) --data-dir "$directory" --zone "zone-$((index % ${ZONE_COUNT:-3}))" \
        --http-addr "$listen_host:$http_port" --peer-addr "$listen_host:$peer_port" \
        --initial-cluster "${members[*]}" --insecure "$@"
}

# A driver uses its own part of the nodes and the next driver's, so it can fail over. All nodes get equal traffic if
# COUNT divides their number.
run_driver() {
    local urls=() first=$((index * ${#hosts[@]} / count)) length=$(((${#hosts[@]} + count - 1) / count * 2)) offset
    for ((offset = 0; offset < length && offset < ${#hosts[@]}; offset++)); do
        local host=${hosts[(first + offset) % ${#hosts[@]}]}
        [[ $host == "${AVOIDED_HOST:-}" ]] || urls+=("$host:$http_port")
    done
    local IFS=,
    exec "$binary" bench --urls "${urls[*]}" --share "$index/$count" --history "$directory/history-$index" \
        --json "$directory/$role-$index.json" "$@"
}

sleep_until() {
    local seconds=$(($1 - EPOCHSECONDS))
    sleep $((seconds > 0 ? seconds : 0))
}

signal_node() {
    echo "$EPOCHSECONDS: SIG$1"
    kill "-$1" "$(<"$directory.pid")"
}

start_node() {
    echo "$EPOCHSECONDS: start"
    run_node "$@" >>"$directory.log" 2>&1 &
}

# The node itself is asked, so that the answer cannot come from before its start.
wait_until_green() {
    local started_at=$EPOCHSECONDS
    until curl -sf "${hosts[index]}:$http_port/v1/cluster/health" | grep -q '"status":"green"'; do sleep 1; done
    echo "$EPOCHSECONDS: green after $((EPOCHSECONDS - started_at)) s"
}

run_faults() {
    local start=$1 period=$2
    shift 2
    local onset=$((start + period / 6)) end=$((start + period / 2))
    sleep_until $((onset + period)) && signal_node KILL
    sleep_until $((end + period)) && start_node "$@" && wait_until_green
    sleep_until $((onset + 2 * period)) && signal_node STOP
    sleep_until $((end + 2 * period)) && signal_node CONT
    sleep_until $((onset + 4 * period)) && signal_node KILL
    rm -r "$directory"
    start_node "$@" && wait_until_green
}

case $role in
node) run_node "$@" ;;
monitor)
    mkdir -p "$1"
    exec python3 "$(dirname "$0")/monitor.py" $((index + 1)) "$directory.pid" "http://${hosts[index]}:$http_port/metrics" \
        >>"$1/monitor-$index.jsonl"
    ;;
load) run_driver --phases load "$@" ;;
drive) run_driver --phases mixed "$@" ;;
faults) run_faults "$@" ;;
*)
    echo "the role is \"$role\", but must be node, monitor, load, drive or faults" >&2
    exit 2
    ;;
esac
