#!/bin/sh
# Usage: generate-go-proxy.sh OUTPUT_DIRECTORY, from the root of the repository.
#
# Writes the module at HEAD as a directory for GOPROXY=file://..., because no server has the module's path.
set -eu

module=$(go list -m)
time=$(TZ=UTC git show --no-patch --date=format-local:%Y-%m-%dT%H:%M:%SZ --format=%cd HEAD)
version=$(git tag --points-at HEAD --list 'v*' | head -n 1)
version=${version:-v0.0.0-$(echo "$time" | tr -cd 0-9)-$(git rev-parse HEAD | cut -c 1-12)}

mkdir -p "$1/$module/@v"
prefix=$1/$module/@v/$version
# A module's archive must not contain another module.
git archive --format=zip --prefix="$module@$version/" --output="$prefix.zip" HEAD -- . ':!benchmarks'
git show HEAD:go.mod >"$prefix.mod"
printf '{"Version": "%s", "Time": "%s"}\n' "$version" "$time" | tee "$prefix.info" >"$1/$module/@latest"
echo "$version" >"$1/$module/@v/list"
