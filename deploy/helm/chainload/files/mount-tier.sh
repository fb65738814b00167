# mount-tier.sh DIR OPTIONS runs before each agent, and so after each reboot. A tmpfs that is already there
# keeps its models, and only takes the new options.
set -eu
mkdir -p "$1"
if [ "$(findmnt --noheadings --output FSTYPE --mountpoint "$1")" = tmpfs ]; then
    mount -o "remount,$2" "$1"
else
    mount -t tmpfs -o "mode=0755,nosuid,nodev,$2" chainload "$1"
fi
