# Three cells in a row, so that a cut link separates the last one, with its nodes and the consumers, from the others.
name: mesh
seed: 1
warmup: 3s
duration: 16s
zones: 3
nodes: [{class: mast, count: 6, disk_limit: 256MiB}]
network:
  mesh:
    columns: 3
    cell: {rtt: 6ms, jitter: 2ms, loss: 0.002, bandwidth: 50Mbit, access_time: 150us, channels: 1.5}
    backhaul: {rtt: 12ms, jitter: 2ms, loss: 0.002, bandwidth: 50Mbit}
    convergence: 500ms
pipelines:
  - {name: survey, count: 3, input_rate: 30, consumer_zones: [2], stages: [{name: ingest}, {name: store, inputs: [ingest]}]}
faults:
  - {at: 1s, action: cut_backhaul, zones: [1, 2], for: 3s}
  - {at: 9s, action: roam, select: {random: 1}, for: 200ms}
  - {at: 11s, action: disconnect, select: {cells: 1}, for: 2s}
