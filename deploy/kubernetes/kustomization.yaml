# docs/operations/kubernetes.md has the steps. Set the image, the namespace and the number of nodes here.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: streamlift
resources:
  - settings.yaml
  - registry.yaml
  - nodes.yaml
images:
  - name: streamlift
    newName: registry.example.com/streamlift
    newTag: "1"
replicas:
  - name: streamlift-node
    count: 3
