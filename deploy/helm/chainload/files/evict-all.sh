# Runs on one node before the agents are removed. What cannot be evicted stays, and does not stop the removal.
chainload ls --fleet --json | jq --raw-output '[.. | .model? | strings] | unique[]' | while read -r version; do
    chainload prefetch --cancel "$version" 2>/dev/null
    chainload evict --fleet "$version"
done
# For the volumes' plug-ins to take the labels off their nodes.
sleep 5
