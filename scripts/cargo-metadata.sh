# shellcheck shell=bash
# Functions for the other scripts, which run them in the root of the checkout.

query_metadata() { cargo metadata --no-deps --format-version=1 | jq --raw-output "$1"; }
get_target_directory() { query_metadata .target_directory; }
get_version() { query_metadata '.packages[] | select(.name == "kenvat") | .version'; }
