# Sourced by scripts that time one agent, with BINARY, GB and how many times GB they need.
# It runs the script again in namespaces of its own, and there goes into a tmpfs of that size.
if (($$ != 1)); then
    WORK=$(mktemp -d)
    trap 'rmdir "$WORK"' EXIT
    WORK=$WORK no_proxy=127.0.0.1 NO_PROXY=127.0.0.1 unshare --net --mount --pid --mount-proc --fork --kill-child "$0" "$1" "$2"
    exit
fi
binary=$(realpath "$1") gb=$2
ip link set lo up
mount -t tmpfs -o huge=within_size,size=$((gb * $3 + 2))G,mode=755 work "$WORK"
cd "$WORK"
(umask 077 && openssl rand -hex 32 >secret)

# Prints the rate of a command, whose own output goes to a file.
rate() {
    local began=$EPOCHREALTIME
    "${@:2}" >output 2>>log || { cat log && false; }
    awk "BEGIN { printf \"$1: %.1f GB/s\", $gb / ($EPOCHREALTIME - $began) }"
}

# Takes the store, the tier's size in GB, and any command to run the agent under.
start_agent() {
    mkdir -p node/registry
    "${@:3}" "$binary" agent --node n --domain d --listen 127.0.0.1:7400 --socket "$WORK/node/socket" --store "$1" \
        --registry-dir node/registry --secret-file secret --state-dir node/state --ram-dir node/ram --ram-size "$2GB" 2>>log &
    sleep 1
}

timed_load() {
    local before
    before=$(awk '{ print $14 + $15 }' /proc/$!/stat)
    rate "$1" "$binary" run "$2" --socket "$WORK/node/socket" --timeout 60s -- true
    awk "{ printf \", %.2f CPU-s/GB, %d threads\n\", (\$14 + \$15 - $before) / 100 / $gb, \$20 }" /proc/$!/stat
}

stop_agent() {
    kill -KILL $!
    wait $! 2>/dev/null || chattr -Rf -i node || true
    rm -rf node
}
