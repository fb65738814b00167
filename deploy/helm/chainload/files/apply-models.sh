# Declares $MODELS to the fleet, through this node's agent. That may still be starting, or be replaced meanwhile.
# A list that is wrong, or names what is not published, fails at once.
while :; do
    chainload apply --detach --timeout=60s <(echo "$MODELS")
    status=$?
    case $status in 0 | 2 | 65 | 66 | 77) exit $status ;; esac
    ((SECONDS < 240)) || exit $status
    sleep 2
done
