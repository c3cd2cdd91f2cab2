# See docs/kubernetes.md. Create the Secret named tidemark first.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tidemark
resources: [services.yaml, controller.yaml, node.yaml, gateway.yaml]
images:
  - name: tidemark
    newName: registry.example/tidemark
    newTag: dev
