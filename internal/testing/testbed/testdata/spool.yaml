# Three drones spool while they are disconnected, and reboot: with an intact, a stale and an empty disk.
name: spool
seed: 1
warmup: 2s
duration: 17s
nodes:
  - {class: mast, count: 7, disk_limit: 256MiB}
  - {class: intact, count: 1, disk_limit: 256MiB}
  - {class: stale, count: 1, disk_limit: 256MiB}
  - {class: empty, count: 1, disk_limit: 256MiB}
network: {rtt: 10ms}
pipelines:
  - {name: intact, input_rate: 30, producers: 2, producer_class: intact, stages: [{name: ingest, class: mast, parallelism: 2}]}
  - {name: stale, input_rate: 30, producer_class: stale, stages: [{name: ingest, class: mast, parallelism: 2}]}
  - {name: empty, input_rate: 30, producer_class: empty, stages: [{name: ingest, class: mast}]}
faults:
  - {at: 1s, action: disconnect, select: {class: intact}, for: 12s}
  - {at: 3s, action: power_loss, select: {class: intact}, for: 1s}
  - {at: 4s, action: disconnect, select: {class: stale}, for: 9s}
  - {at: 10s, action: power_loss, select: {class: stale}, for: 1s, return: stale_disk}
  - {at: 11s, action: disconnect, select: {class: empty}, for: 3s, return: empty_disk}
