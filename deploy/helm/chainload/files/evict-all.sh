# evict-all.sh NAMESPACE RELEASE runs on one node before the agents are removed. What is leased, pinned or loading stays.
# It names this release's nodes, since another release may share the etcd.
# After any other failure it does what it can, and then fails, so that its Job is tried again.
set -o pipefail
in_use=76
evict_on() {
    local failed=0 versions
    versions=$(chainload ls --nodes "$1" --json | jq --raw-output '[.. | .model? | strings] | unique[]') || failed=1
    for version in $versions; do
        chainload evict --nodes "$1" "$version" || [ $? = $in_use ] || failed=1
    done
    return $failed
}
account=/var/run/secrets/kubernetes.io/serviceaccount
curl --silent --show-error --fail --retry 5 --cacert $account/ca.crt \
    --header @<(echo "Authorization: Bearer $(<$account/token)") \
    "https://kubernetes.default.svc/api/v1/namespaces/$1/pods?labelSelector=app.kubernetes.io/name=chainload,app.kubernetes.io/instance=$2" |
    jq --raw-output '[.items[].spec.nodeName | values] | range(0; length; 100) as $at | .[$at:$at + 100] | join(",")' | {
    batches=() failed=0
    while read -r nodes; do
        evict_on "$nodes" &
        batches+=($!)
    done
    for batch in "${batches[@]}"; do wait "$batch" || failed=1; done
    exit $failed
}
status=$?
# For the volumes' plug-ins to take the labels off their nodes.
sleep 5
exit $status
