# The value of each optional key of node.yaml. docs/reference/configuration.md explains them.
zone: default
cluster:
  partitions: 64
  replicas: 3
  spare: false
  replacementTimeoutSeconds: 300
  maxMovesPerNode: 2
  loadWindowSeconds: 1800
  transferMegabytesPerSecond: 100
  retentionHours: 336
  sweepDelayMinutes: 15
auth:
  audience: epochsync
  adminAudience: []
  userClaim: sub
  deviceClaim: device
  roles: {}
  jwksRefreshSeconds: 300
  cachedTokenCount: 100000
policy: {}
cors:
  allowedOrigins: []
limits:
  maxConnections: 0
  maxCatchUps: 0
  maxConnectionsPerDevice: 32
  requestsPerSecondPerDevice: 5000
  inFlightRequestMegabytes: 0
  inFlightResponseMegabytes: 0
  cacheMegabytes: 0
  readTimeoutSeconds: 30
  writeTimeoutSeconds: 30
  idleTimeoutSeconds: 300
  minBytesPerSecond: 1024
  createdPatientsPerDevicePerDay: 10000
  heldWritesPerDevicePerDay: 50000
  minFreeDiskMegabytes: 1024
files:
  pollSeconds: 30
  deletionDelaySeconds: 900
  uploadMegabytesPerDevicePerDay: 2048
threads:
  shards: 0
  http: 0
  workers: 0
  storeBundles: true
