name: small_mesh
seed: 1
warmup: 30s
duration: 1s
zones: 6
nodes: [{class: tractor, count: 24, disk_limit: 256MiB}]
network:
  mesh:
    columns: 3
    cell: {rtt: 6ms, jitter: 2ms, loss: 0.002, bandwidth: 200Mbit, access_time: 150us, channels: 2}
    backhaul: {rtt: 12ms, jitter: 2ms, loss: 0.002, bandwidth: 50Mbit}
    convergence: 500ms
pipelines:
  - {name: survey, count: 8, input_rate: 16, message_size: 4KiB, stages: [{name: ingest}, {name: store, inputs: [ingest]}]}
