# Runs before the gate's pod stops, and waits until each gate has stepped aside for its version's real folder.
# First the gate's service must mount no more. Later loads wait for their whole versions instead.
intake=${1:-${CHAINLOAD_GATE_SOCKET:-/run/chainload-gate/gate.sock}}.open
flock "$intake" rm "$intake"
status=$?
is_needed() {
    for gate in $(findmnt --noheadings --list --output TARGET --types fuse.chainload); do
        # One that has died cannot be waited for.
        stat --file-system "$gate" && ! findmnt --mountpoint "$gate/model" && return
    done >/dev/null 2>&1
    false
}
while is_needed; do sleep 1; done
# For the volumes' plug-in to do the same inside the containers.
sleep 2
exit $status
