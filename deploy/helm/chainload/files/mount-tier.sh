# mount-tier.sh DIR OPTIONS runs before each agent, and so after each reboot. A tmpfs that is already there
# keeps its models, and only takes the new options.
set -eu
mkdir -p "$1"
if [ "$(findmnt --noheadings --output FSTYPE --mountpoint "$1")" = tmpfs ]; then
    # The kernel refuses `noswap`, or a size below what is in use. Only the agent can free that, so it must start.
    size=$(echo "$2" | tr , '\n' | grep ^size=)
    mount -o "remount,$2" "$1" || {
        echo "warning: $1 takes $2 only at the next reboot" >&2
        mount -o "remount,$size" "$1" || true
    }
else
    mount -t tmpfs -o "mode=0755,nosuid,nodev,$2" chainload "$1"
fi
