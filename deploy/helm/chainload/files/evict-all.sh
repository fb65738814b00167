# evict-all.sh NAMESPACE RELEASE runs on one node before the agents are removed. What cannot be evicted stays.
# It names this release's nodes, since another release may share the etcd.
account=/var/run/secrets/kubernetes.io/serviceaccount
curl --silent --show-error --fail --retry 5 --cacert $account/ca.crt \
    --header @<(echo "Authorization: Bearer $(<$account/token)") \
    "https://kubernetes.default.svc/api/v1/namespaces/$1/pods?labelSelector=app.kubernetes.io/name=chainload,app.kubernetes.io/instance=$2" |
    jq --raw-output '[.items[].spec.nodeName | values] | range(0; length; 100) as $at | .[$at:$at + 100] | join(",")' | {
    while read -r nodes; do
        for version in $(chainload ls --nodes "$nodes" --json | jq --raw-output '[.. | .model? | strings] | unique[]'); do
            chainload evict --nodes "$nodes" "$version"
        done &
    done
    wait
}
# For the volumes' plug-ins to take the labels off their nodes.
sleep 5
