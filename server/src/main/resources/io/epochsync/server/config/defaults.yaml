# The value of each optional key of node.yaml. docs/configuration.md explains them.
zone: default
cluster:
  partitions: 64
  replicas: 3
auth:
  audience: epochsync
  jwksRefreshSeconds: 300
cors:
  allowedOrigins: []
limits:
  maxConnections: 200000
  maxConnectionsPerDevice: 32
  requestsPerSecondPerDevice: 5000
  inFlightRequestMegabytes: 0
  inFlightResponseMegabytes: 0
  readTimeoutSeconds: 30
  writeTimeoutSeconds: 30
  idleTimeoutSeconds: 300
  minBytesPerSecond: 1024
cache:
  blockMegabytes: 0
  storeMegabytes: 0
  tokenCount: 100000
threads:
  http: 0
