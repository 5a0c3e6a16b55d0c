#!/bin/sh
# Prints gray_failures.yaml with a sixth fault, a slow CPU, and with every fault on the nodes of one role.
set -eu

case "${1-}" in
owner) selector='holders_of_busiest_task: 1' ;;
follower) selector='class: tractor, random: 1' ;; # Tractors follow the logs of all stages but the last.
gateway) selector='class: mast, random: 1' ;;     # Consumers read through the standbys of the last stage.
voter) selector='voters: all, random: 1' ;;
two) selector='holders_of_busiest_task: 2' ;;
zone) selector='zones: 1' ;;
all) selector='all: true' ;;
*)
	echo "usage: $0 owner|follower|gateway|voter|two|zone|all" >&2
	exit 2
	;;
esac

sed -e "s/^name: .*/&_$1/" -e 's/^duration: .*/duration: 215s/' -e "s/select: {[^}]*}/select: {$selector}/" "$(dirname "$0")/gray_failures.yaml"
echo "  - {at: 180s, action: limit_cpu, select: {$selector}, factor: 0.25, for: 25s}"
