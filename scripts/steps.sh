# shellcheck shell=bash
# Runs the steps of scripts/test side by side, each with a log in $logs, and reports on them at the end.

: "${logs:?}"
rm -rf "$logs"
mkdir -p "$logs"

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# A smaller machine has no idle cores, so steps would only starve one another.
is_serial=$((cores < 16))

names=() pids=()

# With job control each step has a process group, and does not ignore SIGINT, which some tests send.
set -m

# Every process of this run inherits this, also one that leaves its group or outlives its parent.
export TOLLWAY_TEST_RUN=$$-$RANDOM

end_processes() {
    local mark=TOLLWAY_TEST_RUN=$TOLLWAY_TEST_RUN signal left
    unset TOLLWAY_TEST_RUN
    for signal in TERM KILL; do
        left=$(jobs -pr | sed 's/^/-/'; grep -lsxzF "$mark" /proc/[0-9]*/environ | cut -d / -f 3) || true
        [ -n "$left" ] || return 0
        # shellcheck disable=SC2086 # It is a list of ids.
        kill -s $signal -- $left 2>/dev/null || true
        sleep 2
    done
}
trap end_processes EXIT
trap 'exit 130' INT TERM HUP

minutes() { printf '%d:%02d' $(($1 / 60)) $(($1 % 60)); }

# start NAME COMMAND...
start() {
    local name=$1 && shift
    echo "$(minutes $SECONDS)  $name began"
    run_step "$name" "$@" </dev/null &
    names+=("$name") pids+=($!)
    [ "$is_serial" = 0 ] || await "$name" || true
}

# Leaves NAME.result, with the exit code, the start and the duration.
run_step() {
    local name=$1 began=$SECONDS code verdict=passed && shift
    # A shell of its own, since one that tests a command's exit code ignores `set -e` within it.
    set +e
    "$BASH" -euo pipefail -c '"$@"' "$name" "$@" >"$logs/$name.log" 2>&1
    code=$?
    [ $code = 0 ] || verdict=FAILED
    echo "$code $began $((SECONDS - began))" >"$logs/$name.result"
    echo "$(minutes $SECONDS)  $name $verdict in $(minutes $((SECONDS - began)))"
}

has_passed() { grep -qs '^0 ' "$logs/$1.result"; }

# await NAME: waits for that step, and fails if it did.
await() {
    local index
    for index in "${!names[@]}"; do
        [ "${names[index]}" != "$1" ] || wait "${pids[index]}" 2>/dev/null || true
    done
    has_passed "$1"
}

# step NAME COMMAND...: starts it and waits for it.
step() {
    start "$@"
    await "$1"
}

# await_all [NAME]: waits for every step but that one.
# shellcheck disable=SC2120 # scripts/test passes it.
await_all() {
    local name
    for name in "${names[@]}"; do [ "$name" = "${1:-}" ] || await "$name" || true; done
}

# Waits for every step, prints the report and exits.
finish() {
    local name failed=() began took
    await_all
    for name in "${names[@]}"; do
        has_passed "$name" && continue
        failed+=("$name")
        printf '\n== The log of %s\n' "$name"
        cat "$logs/$name.log"
    done

    printf '\n%-16s %6s %6s\n' Step Began Took
    for name in "${names[@]}"; do
        read -r _ began took <"$logs/$name.result" || continue
        printf '%-16s %6s %6s\n' "$name" "$(minutes "$began")" "$(minutes "$took")"
    done
    printf '\nThe logs are in %s, and the JUnit files in target/nextest.\n\n' "$logs"
    for name in "${names[@]}"; do
        grep -ahE '^(skipped: |Tuning constants: | +Summary \[|[0-9]+ (passed|failed).* in [0-9.]+s)' "$logs/$name.log" || true
    done

    [ ${#failed[@]} = 0 ] || { echo "== FAILED after $(minutes $SECONDS): ${failed[*]}" && exit 1; }
    echo "== All passed in $((SECONDS / 60)) min $((SECONDS % 60)) s"
    exit 0
}
