#!/bin/sh
# Usage: generate-completions.sh OUTPUT_DIRECTORY, from the root of the repository.
set -eu

mkdir -p "$1"
for shell in bash zsh fish; do
  go run ./cmd/furrow completion "$shell" >"$1/furrow.$shell"
done
