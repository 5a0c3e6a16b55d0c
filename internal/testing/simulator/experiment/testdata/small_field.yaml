# Two fifths of the fleet of scenarios/gray_failures.yaml, with the same load per node.
name: small_field
seed: 1
warmup: 9s
duration: 25s
zones: 6
nodes:
  - {class: drone, count: 6, disk_limit: 2GiB, fsync_delay: 10ms}
  - {class: tractor, count: 13, disk_limit: 2GiB, fsync_delay: 10ms}
  - {class: mast, count: 5, disk_limit: 2GiB, fsync_delay: 10ms}
network: {rtt: 40ms, jitter: 10ms, loss: 0.01, node_bandwidth: 20Mbit, fades: {mean_interval: 60s, min: 100ms, max: 300ms}}
pipelines:
  - name: survey
    count: 40
    input_rate: 200
    rate_skew: 0.5
    producers: 1
    keys: {count: 1000, skew: 1.1}
    message_size: 4KiB
    stages:
      - {name: ingest, class: drone, outputs_per_input: 1, output_size: 4KiB}
      - {name: detect, inputs: [ingest], class: tractor, parallelism: 2, state_size: 16KiB, cpu_time: 100us, outputs_per_input: 1, output_size: 4KiB, nondeterministic: true}
      - {name: aggregate, inputs: [detect], class: tractor, state_size: 64KiB, cpu_time: 20us, outputs_per_input: 1, output_size: 4KiB}
      - {name: yield_map, inputs: [aggregate], class: mast, state_size: 256KiB, cpu_time: 20us, outputs_per_input: 1, output_size: 4KiB}
