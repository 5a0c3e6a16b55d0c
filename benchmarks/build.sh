#!/usr/bin/env bash
# Puts the comparison and its peers into bin/peers. FLINK_LIB names the lib directory of Flink 2.1.0; without it,
# micromamba installs that from conda-forge. npm installs Restate, from the packages of its makers.
set -euo pipefail
cd "$(dirname "$0")"
peers_directory=$(dirname "$PWD")/bin/peers
mkdir -p "$peers_directory"/{flink,restate}
download_directory=$(mktemp -d)
trap 'rm -rf "$download_directory"' EXIT

export CGO_ENABLED=0
GOBIN=$peers_directory go install github.com/nats-io/nats-server/v2@v2.15.0
# -mod=mod follows upgrades in the product's go.mod.
go build -mod=mod -o "$peers_directory/" ./compare

if [[ -z ${FLINK_LIB:-} ]]; then
    micromamba create -q -y -p "$download_directory/flink" -c conda-forge --no-deps apache-flink-libraries=2.1.0
    FLINK_LIB=$download_directory/flink/pyflink/lib
fi
cp "$FLINK_LIB"/{flink-dist,log4j}-*.jar flink/{config.yaml,log4j2.properties} "$peers_directory/flink/"
javac -proc:none -cp "$peers_directory/flink/*" -d "$peers_directory/flink" flink/CountJob.java

platform=$(node -p 'process.platform + "-" + process.arch')
npm install --silent --prefix "$download_directory" --no-save --ignore-scripts \
    "@restatedev/restate-server-$platform@1.8.1" "@restatedev/restatectl-$platform@1.7.12"
cp "$download_directory"/node_modules/@restatedev/*/bin/* restate/config.toml "$peers_directory/restate/"
