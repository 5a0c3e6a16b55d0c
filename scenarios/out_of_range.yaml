# Cameras on drones publish through their nodes' spools. All drones are out of range for five minutes, and lose power
# meanwhile. The other nodes churn throughout, and run pipelines whose latency the uploads must not raise. Fits on 8 cores.
name: out_of_range
seed: 17
warmup: 15s
duration: 7m
zones: 4
nodes:
  - {class: drone, count: 8, disk_limit: 2GiB, fsync_delay: 10ms, uptime: {distribution: exponential, mean: 4m}}
  - {class: tractor, count: 24, disk_limit: 2GiB, fsync_delay: 10ms, uptime: {distribution: exponential, mean: 4m}}
  - {class: mast, count: 8, disk_limit: 2GiB, fsync_delay: 10ms, uptime: {distribution: exponential, mean: 4m}}
leave_mix: {disconnect: 0.6, power_loss: 0.3, pause: 0.1}
join_mix: {intact_disk: 1}
downtime: {distribution: lognormal, median: 15s, sigma: 0.8}
network: {rtt: 40ms, jitter: 10ms, loss: 0.01, node_bandwidth: 20Mbit, fades: {mean_interval: 60s, min: 100ms, max: 300ms}}
pipelines:
  - name: camera
    count: 8
    input_rate: 40
    producer_class: drone
    keys: {count: 100, skew: 1.1}
    message_size: {distribution: lognormal, median: 8KiB, sigma: 0.7}
    stages:
      - {name: ingest, class: tractor, parallelism: 2, output_size: 4KiB}
      - {name: detect, inputs: [ingest], class: tractor, state_size: 16KiB, cpu_time: 100us, output_size: 1KiB}
      - {name: yield_map, inputs: [detect], class: mast, state_size: 64KiB, cpu_time: 20us}
  - name: live
    count: 20
    input_rate: 100
    rate_skew: 0.5
    message_size: 4KiB
    stages:
      - {name: ingest, class: tractor}
      - {name: aggregate, inputs: [ingest], class: mast, state_size: 64KiB, cpu_time: 20us}
faults:
  - {at: 30s, action: disconnect, select: {class: drone}, for: 5m}
  - {at: 2m, action: power_loss, select: {class: drone}, for: 10s}
  - {at: 4m, action: kill, select: {class: drone}, for: 5s}
