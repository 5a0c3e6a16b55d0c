name: survey
stages:
  - name: frames
    placement: per_node
    constraints: {class: [drone, tractor]}
    source: {directory: {path: /var/lib/camera, pattern: "*.jpg", delete: true, event_time: modification}}
  - name: decode
    inputs: [frames]
    placement: per_node
    constraints: {class: [drone, tractor]}
    handler: cropsurvey.ingest
  - name: detect
    inputs: [decode]
    placement: per_node
    constraints: {class: [drone, tractor]}
    command: [python3, detect.py]
    artifacts: [{path: ./detector}, {path: ./plants.json, mount: model.json}]
  - name: positions
    source: {mqtt: {url: "mqtt://survey@base:1883", topics: [fleet/+/position], event_time_field: time}}
    secrets: {MQTT_PASSWORD: broker}
  - name: aggregate
    inputs: [detect, positions]
    join: {left: detect, right: positions, tolerance: 2s}
    command: [python3, aggregate.py]
    artifact: ./aggregator
    on_failure: dead_letter # Anyone at the broker can publish a malformed position.
    max_attempts: 1
  - name: database
    inputs: [aggregate]
    sink: {postgres: {url: "postgres://survey@office/farm", table: yields, event_time_column: capture_time}}
    secrets: {PGPASSWORD: database}
  - name: yield_map
    inputs: [aggregate]
    window: {size: 10m}
    command: [python3, yield_map.py]
    artifact: ./aggregator
