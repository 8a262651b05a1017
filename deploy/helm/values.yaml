# Required: an image from deploy/Dockerfile.
image: ""
# The Secret whose cluster.tar.gz is the directory of `stagger cluster init`.
clusterSecret: stagger-cluster
# The --port of `stagger cluster init`.
port: 7400
workerPort: 7410
# The workers' service account, such as one with a role for S3.
serviceAccountName: default
# The workers' variables, such as AWS_REGION, and the volumes that have allowed roots.
env: []
volumes: []
volumeMounts: []

coordinators:
  # As many as `stagger cluster init` has named.
  replicas: 3
  cpu: 2
  memory: 4Gi
  disk: 10Gi
  # Keep the coordinators off preemptible nodes.
  nodeSelector: {}
  tolerations: []

# Each worker uses all of its pod's cpu and memory. The workers need two failure domains.
workerPools:
  - name: default
    replicas: 4
    cpu: 4
    memory: 16Gi
    disk: 100Gi
    # Empty for the default class. Its file systems must have a size of their own.
    storageClassName: ""
    ephemeral: true
    # The time that a deleted pod has to hand over its work and blocks.
    gracePeriodSeconds: 120
    # Empty for the name of each pod's node.
    failureDomain: ""
    nodeSelector: {}
    tolerations: []
