#!/usr/bin/env bash
# Runs one machine's part of a benchmark on separate machines. Call it on each machine, with ssh or any other tool.
#
#   distributed.sh node  INDEX HOSTS DIRECTORY [node options]
#   distributed.sh load  INDEX/COUNT HOSTS DIRECTORY [bench options]
#   distributed.sh drive INDEX/COUNT HOSTS DIRECTORY [bench options]
#
# HOSTS is the comma-separated list of all nodes' hosts, and INDEX counts from 0. `node` runs the node of host INDEX in
# the foreground, without credentials, so use a private network. `load` and `drive` run driver INDEX of COUNT, and
# write DIRECTORY/load-INDEX.json or DIRECTORY/drive-INDEX.json for `raftsearch bench merge`.
#
# Environment: RAFTSEARCH (the binary), HTTP_PORT (7701), PEER_PORT (7801), ZONE_COUNT (3), and AVOIDED_HOST, a host
# that drivers send nothing to because it is going to be paused or cut off.
set -euo pipefail

if (($# < 4)); then
    sed -n '2,/^set /s/^# \?//p' "$0" >&2
    exit 2
fi
role=$1 index=${2%/*} count=${2#*/} directory=$4
IFS=, read -ra hosts <<<"$3"
shift 4
binary=${RAFTSEARCH:-raftsearch} http_port=${HTTP_PORT:-7701} peer_port=${PEER_PORT:-7801}
mkdir -p "$directory"

run_node() {
    local members=() host_index
    for host_index in "${!hosts[@]}"; do
        members+=("$((host_index + 1))=${hosts[host_index]}:$peer_port")
    done
    local IFS=,
    exec "$binary" node --id $((index + 1)) --data-dir "$directory" --zone "zone-$((index % ${ZONE_COUNT:-3}))" \
        --http-addr "0.0.0.0:$http_port" --peer-addr "0.0.0.0:$peer_port" --initial-cluster "${members[*]}" \
        --insecure "$@"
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

case $role in
node) run_node "$@" ;;
load) run_driver --phases load "$@" ;;
drive) run_driver --phases mixed "$@" ;;
*)
    echo "the role is \"$role\", but must be node, load or drive" >&2
    exit 2
    ;;
esac
