# shellcheck shell=bash
# Functions that run commands concurrently, and print each one's output in one piece.

job_directory=$(mktemp --directory)
trap 'rm -rf "$job_directory"' EXIT
job_names=()
job_process_ids=()

# Starts the command "${@:2}" as the job named $1. With fewer than 8 cores, it also waits for that job.
start_job() {
  local name=$1 start_s=$SECONDS
  shift
  {
    set +e
    (set -e; "$@")
    local status=$?
    echo "$name took $((SECONDS - start_s)) s"
    exit $status
  } </dev/null >"$job_directory/$name" 2>&1 &
  job_names+=("$name")
  job_process_ids+=($!)
  (($(nproc) >= 8)) || wait $! || true
}

# Prints the output of all jobs. Fails if one of them has failed.
wait_for_jobs() {
  local index failed_names=()
  for index in "${!job_names[@]}"; do
    wait "${job_process_ids[index]}" || failed_names+=("${job_names[index]}")
    echo "==== ${job_names[index]} ===="
    cat "$job_directory/${job_names[index]}"
  done
  ((${#failed_names[@]} == 0)) || { echo "error: these jobs failed: ${failed_names[*]}" >&2 && false; }
}
