# The fleet of fleet_saturation. Realtime pipelines lose a node of each class while bulk pipelines offer twice what it carries.
# For the figures without bulk, set that input_rate to 0.
name: priorities
seed: 1
warmup: 6s
duration: 21s
zones: 6
nodes:
  - {class: drone, count: 6, disk_limit: 2GiB, fsync_delay: 10ms}
  - {class: tractor, count: 13, disk_limit: 2GiB, fsync_delay: 10ms}
  - {class: mast, count: 5, disk_limit: 2GiB, fsync_delay: 10ms}
network: {rtt: 40ms, jitter: 10ms, loss: 0.01, node_bandwidth: 20Mbit, fades: {mean_interval: 60s, min: 100ms, max: 300ms}}
pipelines:
  - name: realtime
    priority: realtime
    count: 12
    input_rate: 120
    rate_skew: 0.5
    producers: 1
    keys: {count: 1000, skew: 1.1}
    message_size: 512B
    stages:
      - {name: ingest, class: drone, outputs_per_input: 1}
      - {name: detect, inputs: [ingest], class: tractor, parallelism: 2, state_size: 16KiB, cpu_time: 100us, nondeterministic: true}
      - {name: command, inputs: [detect], class: mast, state_size: 16KiB, cpu_time: 20us}
  - name: bulk
    priority: bulk
    count: 40
    input_rate: 1000
    rate_skew: 0.5
    producers: 1
    keys: {count: 1000, skew: 1.1}
    message_size: 4KiB
    stages:
      - {name: ingest, class: drone, outputs_per_input: 1}
      - {name: detect, inputs: [ingest], class: tractor, parallelism: 2, state_size: 16KiB, cpu_time: 100us, nondeterministic: true}
      - {name: aggregate, inputs: [detect], class: tractor, state_size: 64KiB, cpu_time: 20us}
      - {name: yield_map, inputs: [aggregate], class: mast, state_size: 256KiB, cpu_time: 20us}
faults:
  - {at: 3s, action: disconnect, select: {class: drone, random: 1}, for: 4s}
  - {at: 9s, action: disconnect, select: {class: tractor, random: 1}, for: 4s}
  - {at: 15s, action: disconnect, select: {class: mast, random: 1}, for: 4s}
