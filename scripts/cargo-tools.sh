# shellcheck shell=bash

# Puts the Cargo subcommand $1 on PATH with version $2 or later. A missing one is installed in the user's cache directory.
require_cargo_tool() {
  local name=$1 version=$2
  local tool_directory=${XDG_CACHE_HOME:-$HOME/.cache}/kenvat/$name-$version
  local installed_version
  installed_version=$("$name" --version 2>/dev/null | awk 'NR == 1 { print $2 }') || true
  printf '%s\n' "$version" "$installed_version" | sort --version-sort --check=quiet && return
  if [[ ! -x $tool_directory/bin/$name ]]; then
    if command -v micromamba >/dev/null; then
      micromamba create --yes --quiet --override-channels --channel conda-forge --prefix "$tool_directory" "$name=$version"
    else
      cargo install --locked --root "$tool_directory" "$name@$version"
    fi
  fi
  PATH=$tool_directory/bin:$PATH
}
