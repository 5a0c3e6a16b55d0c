# Per-node stages run on two drones that are disconnected and lose power, and on two that return with a stale and an empty disk.
name: per_node
seed: 1
warmup: 2s
duration: 17s
nodes:
  - {class: mast, count: 6, disk_limit: 256MiB}
  - {class: intact, count: 2, disk_limit: 256MiB}
  - {class: stale, count: 1, disk_limit: 256MiB}
  - {class: empty, count: 1, disk_limit: 256MiB}
network: {rtt: 10ms}
pipelines:
  - name: intact
    input_rate: 60
    producers: 2
    producer_class: intact
    stages: &stages
      - {name: frames, per_node: true, outputs_per_input: 0.8}
      - {name: detect, inputs: [frames], per_node: true, state_size: 16KiB, outputs_per_input: 1.5}
      - {name: aggregate, inputs: [frames, detect], class: mast, parallelism: 2}
  - {name: stale, input_rate: 30, producer_class: stale, stages: *stages}
  - {name: empty, input_rate: 30, producer_class: empty, stages: [{name: detect, per_node: true}]}
faults:
  - {at: 1s, action: disconnect, select: {class: intact, random: 1}, for: 12s}
  - {at: 3s, action: power_loss, select: {class: intact}, for: 1s}
  - {at: 4s, action: disconnect, select: {class: stale}, for: 9s}
  - {at: 6s, action: power_loss, select: {class: mast, random: 1}, for: 3s}
  - {at: 10s, action: power_loss, select: {class: stale}, for: 1s, return: stale_disk}
  - {at: 11s, action: disconnect, select: {class: empty}, for: 3s, return: empty_disk}
