name: crop-survey
stages:
  - name: ingest
    handler: cropsurvey.ingest
    config: {columns: 24}  # tiles per flight line, for images whose name gives no position
  - name: detect
    inputs: [ingest]
    command: [python3, detect.py]
    artifact: ./detector
    standby: true
    parallelism: 3
  - name: aggregate
    inputs: [detect]
    handler: cropsurvey.sum_plots
  - name: yield_map
    inputs: [aggregate]
    handler: cropsurvey.yield_map
