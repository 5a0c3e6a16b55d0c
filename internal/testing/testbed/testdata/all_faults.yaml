# Every action, selector and kind of return, with churn, over a graph with fan-in, fan-out and fractional outputs.
name: all_faults
seed: 1
warmup: 2s
duration: 60s
zones: 6
nodes:
  - {class: drone, count: 3, disk_limit: 256MiB, fsync_delay: 2ms, uptime: {distribution: uniform, min: 15s, max: 40s}}
  - {class: mast, count: 9, disk_limit: 256MiB, fsync_delay: 2ms}
leave_mix: {disconnect: 0.25, power_loss: 0.25, pause: 0.25, drain: 0.25}
join_mix: {intact_disk: 0.2, stale_disk: 0.3, empty_disk: 0.1, new_node: 0.4}
downtime: 3s
network: {rtt: 20ms, jitter: 5ms, loss: 0.005, node_bandwidth: 50Mbit, fades: {mean_interval: 60s, min: 50ms, max: 150ms}}
pipelines:
  - name: diamond
    count: 3
    input_rate: 30
    producers: 2
    keys: {count: 50, skew: 0.8}
    message_size: {distribution: lognormal, median: 1KiB, sigma: 1.5}
    stages:
      - {name: camera}
      - {name: lidar, outputs_per_input: 0.5, output_size: 200}
      - {name: detect, inputs: [camera], parallelism: 2, state_size: 8KiB, outputs_per_input: 1.5, output_size: 1KiB, nondeterministic: true}
      - {name: fuse, inputs: [detect, lidar], class: mast, state_size: 32KiB, startup_time: 300ms, standby: true}
      - {name: audit, inputs: [camera], outputs_per_input: 0}
  - name: idle
    stages: [{name: store}]
  - name: single
    count: 8
    input_rate: 16
    stages: [{name: store}]
faults:
  - {at: 1s, action: clock_skew, select: {random: 2}, offset: -87600h, for: 5s}
  - {at: 1s, action: load_burst, select: {random: 2}, factor: 4, for: 3s}
  - {at: 2s, action: kill, select: {hosts_of_stage: store, random: 1}, for: 2s, return: stale_disk}
  - {at: 5s, action: stall_consumer, select: {all: true}, for: 3s}
  - {at: 7s, action: slow_disk, select: {class: mast, random: 1}, fsync_delay: 200ms, for: 3s}
  - {at: 8s, action: fill_disk, select: {random: 1}, for: 3s}
  - {at: 9s, action: degrade, select: {random: 1}, network: {rtt: 100ms, loss: 0.1}, for: 3s}
  - {at: 13s, action: power_loss, select: {holders_of_busiest_task: 1}, for: 2s, return: corrupt_disk}
  - {at: 17s, action: partition_one_way, select: {random: 1}, for: 3s}
  - {at: 22s, action: partition, select: {zones: 1}, for: 7s}
  - {at: 33s, action: disconnect, select: {voters: majority}, for: 8s}
  - {at: 45s, action: pause, select: {voters: all}, for: 200ms}
  - {at: 47s, action: drain, select: {class: mast, random: 1}, for: 2s, return: empty_disk}
  - {at: 55s, action: disconnect, select: {hosts_of_stage: audit, random: 1}, return: never}
  - {at: 57s, action: limit_cpu, select: {random: 1}, factor: 0.5, for: 2s}
