# The settings that all clusters share. compare/flink.go adds addresses, directories and the heartbeat timeout.

# Tuning for failover time.
heartbeat.interval: 100ms
restart-strategy.type: fixed-delay
restart-strategy.fixed-delay.attempts: 100000
restart-strategy.fixed-delay.delay: 0ms
slotmanager.requirement-check.delay: 0ms
execution.checkpointing.mode: EXACTLY_ONCE
execution.checkpointing.interval: 100ms
execution.buffer-timeout.interval: 5ms
# A registration takes three round trips, which exceeds the default of 100 ms.
cluster.registration.initial-timeout: 300ms
cluster.registration.error-delay: 100ms
cluster.registration.refused-registration-delay: 100ms

parallelism.default: 1
taskmanager.numberOfTaskSlots: 1
jobmanager.rpc.port: 6123

# Flink's start scripts normally derive these sizes from the process size.
taskmanager.cpu.cores: 1
taskmanager.memory.framework.heap.size: 128m
taskmanager.memory.framework.off-heap.size: 128m
taskmanager.memory.task.heap.size: 384m
taskmanager.memory.task.off-heap.size: 0m
taskmanager.memory.managed.size: 128m
taskmanager.memory.network.min: 16m
taskmanager.memory.network.max: 16m
taskmanager.memory.jvm-metaspace.size: 256m
taskmanager.memory.jvm-overhead.min: 192m
taskmanager.memory.jvm-overhead.max: 192m
