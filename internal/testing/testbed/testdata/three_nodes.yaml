# The smallest fleet, with classes of one node and no emulated network. Every commit needs every node, so each fault has
# an effect that clients see.
name: three_nodes
seed: 1
warmup: 1s
duration: 62s
nodes:
  - {class: drone, count: 1, disk_limit: 256MiB}
  - {class: tractor, count: 1, disk_limit: 256MiB}
  - {class: mast, count: 1, disk_limit: 256MiB}
pipelines:
  - name: telemetry
    input_rate: 40
    message_size: 100
    stages: [{name: ingest, class: drone}, {name: store, inputs: [ingest], class: mast}]
  - name: photos
    input_rate: 0.5
    message_size: 1MiB
    stages: [{name: upload}, {name: archive, inputs: [upload], class: tractor}]
faults:
  - {at: 0s, action: load_burst, factor: 5, for: 3s}
  - {at: 3s, action: stall_consumer, for: 3s}
  - {at: 8s, action: slow_disk, select: {class: drone}, fsync_delay: 3s, for: 3s}
  - {at: 15s, action: degrade, select: {class: drone}, network: {loss: 1}, for: 3s}
  - {at: 21s, action: disconnect, select: {class: drone}, for: 3s}
  - {at: 27s, action: pause, select: {class: tractor}, for: 3s}
  - {at: 33s, action: partition, select: {class: mast}, for: 3s}
  - {at: 39s, action: partition_one_way, select: {class: drone}, for: 3s}
  - {at: 45s, action: kill, select: {class: tractor}, for: 3s, return: stale_disk}
  - {at: 55s, action: power_loss, select: {class: mast}, for: 3s, return: empty_disk}
