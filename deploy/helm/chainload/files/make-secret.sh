# make-secret.sh NAMESPACE NAME makes the agents' Secret, and leaves alone one that is there. Two UUIDs are 244 random bits.
set -euo pipefail
account=/var/run/secrets/kubernetes.io/serviceaccount
random=/proc/sys/kernel/random/uuid
jq --null-input --arg name "$2" --rawfile first $random --rawfile second $random \
    '{metadata: {$name}, stringData: {secret: ($first + $second | split("\n") | join(""))}}' |
    curl --silent --show-error --retry 5 --cacert $account/ca.crt --json @- \
        --header @<(echo "Authorization: Bearer $(<$account/token)") \
        "https://kubernetes.default.svc/api/v1/namespaces/$1/secrets" |
    jq --slurp --exit-status 'last | if .kind == "Secret" then "made" elif .reason == "AlreadyExists" then "kept" else error(.message) end'
