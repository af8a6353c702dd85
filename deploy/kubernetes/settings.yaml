# The environment of every server.
apiVersion: v1
kind: ConfigMap
metadata:
  name: streamlift
data:
  REGISTRY: streamlift-registry-0.streamlift-registry:7300,streamlift-registry-1.streamlift-registry:7300,streamlift-registry-2.streamlift-registry:7300
  # Leave this. The ConfigMap streamlift-first-start overrides it for as long as that exists.
  CREATE_REGISTRY: "false"
