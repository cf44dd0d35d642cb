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
# The key makes a repeat of the request that opens the session return the same session.
idempotency_key=$(head --bytes 24 /dev/urandom | base64)

# Usage: send_request METHOD PATH CONDITION [BODY]. Repeats the request through each node in turn, until an answer meets the jq
# CONDITION or is a final error. A proxy can answer with any status and body, so only the fields identify an answer of the API.
send_request() {
  local attempt answer
  for ((attempt = 0; attempt < 30; attempt++)); do
    # The secret goes through a pipe, because other users can read a command line.
    answer=$(curl --silent --show-error --max-time 40 --request "$1" --data-binary @- \
      --header @<(printf 'Authorization: Bearer %s\nIdempotency-Key: %s\n' "$secret" "$idempotency_key") \
      "${urls[attempt % ${#urls[@]}]}$2" <<<"${4:-}") || continue
    meets_condition "$answer" "$3" && echo "$answer" && return 0
    meets_condition "$answer" '.error | .outcome and .code != "Unavailable"' && echo "$answer" >&2 && return 1
  done
  echo "no node answered $1 $2, so its outcome is unknown" >&2
  return 1
}

meets_condition() { [[ $(jq "$2" <<<"${1:-null}" 2>/dev/null) == true ]]; }

# Usage: send_call WAIT_MS CONDITION SEQUENCE TARGET METHOD ARGUMENTS
send_call() {
  send_request PUT "$session/calls/$3?wait_ms=$1" ".sequence == $3 and $2" \
    "{\"target\": $4, \"method\": \"$5\", \"arguments\": [$6]}"
}

# Usage: call_method SEQUENCE TARGET METHOD ARGUMENTS. Prints the result.
call_method() { send_call 30000 'has("result")' "$@" | jq --compact-output .result; }

# As call_method, but returns once the call is admitted.
start_call() { send_call 0 '.error == null' "$@" >/dev/null; }

opened=$(send_request POST /v1/sessions '.secret | startswith("kvs1_")')
session=/v1/sessions/$(jq --raw-output .id <<<"$opened")
secret=$(jq --raw-output .secret <<<"$opened")

gold_mint=$(call_method 1 0 create_ledger '{"name": "gold", "supply": {"units": 18446744073709551615}}' | jq .root)
silver_mint=$(call_method 2 0 create_ledger '{"name": "silver", "supply": {"units": 1000}}' | jq .root)
agent=$(call_method 3 0 spawn "{\"code\": {\"\$bytes\": \"$(base64 <"$agent_module" | tr -d '\n')\"}, \"shard\": 1}" | jq .root)
alice_gold=$(call_method 4 "$gold_mint" get_treasury '')
bob_silver=$(call_method 5 "$silver_mint" get_treasury '')
alice_silver=$(call_method 6 "$bob_silver" withdraw 0)
bob_gold=$(call_method 7 "$alice_gold" withdraw 0)

# The agent pairs the two offers that carry the same `data`. This request ends before the offer does.
alice_offer="1, $agent, $alice_silver, {\"give\": 9007199254740993, \"want\": 30, \"data\": 7, \"timeout_us\": 600000000}"
start_call 8 "$alice_gold" make_offer "$alice_offer"
echo "Alice has made her offer. Kill any node now, then press Enter."
read -r || true

bob_offer="1, $agent, $bob_gold, {\"give\": 30, \"want\": 9007199254740993, \"data\": 7, \"timeout_us\": 600000000}"
echo "Bob's receipt: $(call_method 9 "$bob_silver" make_offer "$bob_offer")"
# Call 8 has run already, so repeating it only fetches its reply.
echo "Alice's receipt: $(call_method 8 "$alice_gold" make_offer "$alice_offer")"
echo "Alice: $(call_method 10 "$alice_gold" get_balance '') gold, $(call_method 11 "$alice_silver" get_balance '') silver"
echo "Bob: $(call_method 12 "$bob_gold" get_balance '') gold, $(call_method 13 "$bob_silver" get_balance '') silver"

# The answer to DELETE is empty, so a GET must confirm that the session has ended.
is_ended='.error.code == "SessionEnded"'
for _ in {1..30}; do
  send_request DELETE "$session" true >/dev/null
  meets_condition "$(send_request GET "$session" "$is_ended or .last_event != null")" "$is_ended" && exit
done
echo "the session is still open" >&2
exit 1
