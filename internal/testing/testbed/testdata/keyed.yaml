# Keyed stages with several input edges, readers and partitions, whose owners return with intact and stale disks.
name: keyed
seed: 1
warmup: 1s
duration: 7s
nodes:
  - {class: mast, count: 7, disk_limit: 256MiB}
network: {rtt: 10ms}
pipelines:
  - name: survey
    input_rate: 100
    producers: 2
    keys: {count: 20, skew: 1.1}
    message_size: 200
    stages:
      - {name: count, parallelism: 2, state_size: 4KiB, state_entry_size: 64B, outputs_per_input: 0.75}
      - {name: yield_map, inputs: [count], state_size: 512KiB, state_entry_size: 2KiB}
      - {name: audit, inputs: [count], parallelism: 2}
faults:
  - {at: 1s, action: power_loss, select: {hosts_of_stage: count, random: 1}, for: 2s, return: stale_disk}
  - {at: 4500ms, action: disconnect, select: {hosts_of_stage: yield_map, random: 1}, for: 2s}
