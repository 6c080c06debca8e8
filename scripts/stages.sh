# Runs commands concurrently as named stages. `scripts/test` and `.ci/run` source this file.

# With fewer than four cores for each stage, the process tests would miss their deadlines.
core_count=$(nproc)
max_stage_count=$(((core_count + 3) / 4))
stage_directory=$(mktemp -d)
trap 'rm -rf "$stage_directory"' EXIT

# Usage: start_stage NAME COMMAND...
# Starts the command once fewer than max_stage_count stages run, and prints its output when it has ended.
start_stage() {
    local name=$1
    shift
    while (($(jobs -pr | wc -l) >= max_stage_count)); do
        wait -n || true
    done
    echo "$name FAILED to report its outcome" > "$stage_directory/$name.result"
    (
        local start_seconds=$SECONDS outcome=passed
        # As a condition, the command would run without `set -e`.
        "$@" > "$stage_directory/$name.log" 2>&1 < /dev/null &
        wait $! || outcome=FAILED
        printf '%-20s %s in %d s\n' "$name" "$outcome" $((SECONDS - start_seconds)) > "$stage_directory/$name.result"
        flock "$stage_directory" cat "$stage_directory/$name.log" "$stage_directory/$name.result"
    ) &
}

# Waits for all stages, prints the outcome and duration of each, and fails if any has failed.
finish_stages() {
    wait
    printf '\nStages, after %d s:\n' "$SECONDS"
    cat "$stage_directory"/*.result
    ! grep -q FAILED "$stage_directory"/*.result
}
