# The flags of `furrow agent`; see `furrow help agent`. After a change: systemctl restart furrow
data-dir: /var/lib/furrow
credentials: /etc/furrow/credentials.pem
disk-limit: 2GiB

# The part of disk-limit for messages that wait for their upload: by default a quarter, and at most half.
# spool-limit: 512MiB

# The node addresses of a few machines that are usually on.
# join: ["10.0.0.1:7400", "10.0.0.2:7400"]

# This node's address on the mesh. Required if the machine has several IPv4 addresses.
# advertise: 10.0.0.7:7400

# Nodes that tend to fail together share a zone.
# zone: north

# Matched against the constraints of stages.
# label: {class: tractor}
