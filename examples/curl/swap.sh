#!/usr/bin/env bash
# Swaps gold for silver through the HTTP API, with curl for requests and jq for reading answers.
#
# Usage: KENVAT_TOKEN=kv1_... swap.sh SWAP_AGENT_MODULE URL...
# For https URLs, set CURL_CA_BUNDLE to the cluster's ca.pem.
set -euo pipefail
shopt -s inherit_errexit

agent_module=$1
urls=("${@:2}")
secret=$KENVAT_TOKEN

# Usage: send_request METHOD PATH [BODY]. Repeats the request through each node in turn until one gives a final answer.
send_request() {
  local attempt response
  for ((attempt = 0; attempt < 30; attempt++)); do
    # The secret goes through a pipe, because other users can read a command line.
    response=$(curl --silent --show-error --max-time 40 --write-out '\n%{http_code}' --request "$1" \
      --header @<(echo "Authorization: Bearer $secret") --data-binary @- \
      "${urls[attempt % ${#urls[@]}]}$2" <<<"${3:-}") || continue
    case ${response##*$'\n'} in
      2??) echo "${response%$'\n'*}" && return 0 ;;
      4??) echo "$response" >&2 && return 1 ;;
    esac
  done
  echo "no node answered $1 $2, so its outcome is unknown" >&2
  return 1
}

# Usage: call_method SEQUENCE TARGET METHOD ARGUMENTS [WAIT_MS]. Prints the result.
call_method() {
  send_request PUT "$session/calls/$1?wait_ms=${5:-30000}" "{\"target\": $2, \"method\": \"$3\", \"arguments\": [$4]}" |
    jq --compact-output .result
}

opened=$(send_request POST /v1/sessions)
session=/v1/sessions/$(jq --raw-output .id <<<"$opened")
secret=$(jq --raw-output .secret <<<"$opened")

gold_mint=$(call_method 1 0 create_ledger '{"name": "gold", "supply": {"units": 18446744073709551615}}' | jq .root)
silver_mint=$(call_method 2 0 create_ledger '{"name": "silver", "supply": {"units": 1000}}' | jq .root)
agent=$(call_method 3 0 spawn "{\"code\": {\"\$bytes\": \"$(base64 <"$agent_module" | tr -d '\n')\"}}" | jq .root)
alice_gold=$(call_method 4 "$gold_mint" get_treasury '')
bob_silver=$(call_method 5 "$silver_mint" get_treasury '')
alice_silver=$(call_method 6 "$bob_silver" withdraw 0)
bob_gold=$(call_method 7 "$alice_gold" withdraw 0)

# The agent pairs the two offers that carry the same `data`. With a wait of 0, the request ends before the offer does.
alice_offer="1, $agent, $alice_silver, {\"give\": 9007199254740993, \"want\": 30, \"data\": 7, \"timeout_us\": 600000000}"
call_method 8 "$alice_gold" make_offer "$alice_offer" 0 >/dev/null
echo "Alice has made her offer. Kill any node now, then press Enter."
read -r || true

bob_offer="1, $agent, $bob_gold, {\"give\": 30, \"want\": 9007199254740993, \"data\": 7, \"timeout_us\": 600000000}"
echo "Bob's receipt: $(call_method 9 "$bob_silver" make_offer "$bob_offer")"
# Call 8 has run already, so repeating it only fetches its reply.
echo "Alice's receipt: $(call_method 8 "$alice_gold" make_offer "$alice_offer")"
echo "Alice: $(call_method 10 "$alice_gold" get_balance '') gold, $(call_method 11 "$alice_silver" get_balance '') silver"
echo "Bob: $(call_method 12 "$bob_gold" get_balance '') gold, $(call_method 13 "$bob_silver" get_balance '') silver"
send_request DELETE "$session" >/dev/null
