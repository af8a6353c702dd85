# For HTTP and gRPC clients, and as the seed of Java clients, which then connect to each pod by its name.
apiVersion: v1
kind: Service
metadata:
  name: streamlift
spec:
  selector: { app: streamlift-node }
  ports:
    - { name: native, port: 7400 }
    - { name: https, port: 7401 }
---
# Gives each pod its name. Servers must find each other before any of them can be ready.
apiVersion: v1
kind: Service
metadata:
  name: streamlift-node
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: streamlift-node }
  ports:
    - { name: native, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: streamlift-node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: streamlift-node }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: streamlift-node
spec:
  serviceName: streamlift-node
  replicas: 3
  # After a cold start, no pod is ready until others run.
  podManagementPolicy: Parallel
  # A rolling update of such a set would take a pod while another is down. Evict the pods instead: see docs/operations/kubernetes.md.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: streamlift-node }
  template:
    metadata:
      labels: { app: streamlift-node }
    spec:
      # A clean stop takes 30 s at most.
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: streamlift-node }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: streamlift-node }
      containers:
        - name: node
          image: streamlift
          args:
            - node
            - run
            - --name=$(POD)
            - --data-dir=/var/lib/streamlift
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:7401
            - --registry=$(REGISTRY)
            - --tls=/etc/streamlift/tls
            - --advertise=$(POD).streamlift-node.$(NAMESPACE).svc:7400
            - --zone=$(ZONE)
          envFrom:
            - configMapRef: { name: streamlift }
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            # Kubernetes 1.35 and later copy this label from the machine. A node refuses to start without it.
            - name: ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            # For commands that are run with 'kubectl exec'.
            - { name: STREAMLIFT_CONNECT, value: "127.0.0.1:7400" }
            - { name: STREAMLIFT_TLS, value: /etc/streamlift/tls }
          ports:
            - { name: native, containerPort: 7400 }
            - { name: http, containerPort: 7401 }
          # Ready means that the next node may be restarted. Plain /readyz would leave the Service no endpoint in a large outage.
          readinessProbe:
            httpGet: { path: /readyz/fail-open, port: http, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          # A node waits for the registry before it serves, and a restart would not help that. This gives it a day.
          startupProbe:
            httpGet: { path: /healthz, port: http, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 43200
          livenessProbe:
            httpGet: { path: /healthz, port: http, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 12
          # The Service goes on sending requests for a moment after the pod is deleted.
          lifecycle:
            preStop: { sleep: { seconds: 3 } }
          resources:
            requests: { cpu: "2", memory: 8Gi }
            # The heap is 40% of this. A limit on CPU would stall appends each time that it is reached.
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/streamlift }
            - { name: tls, mountPath: /etc/streamlift/tls, readOnly: true }
            - { name: shm, mountPath: /dev/shm }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: tls
          secret: { secretName: streamlift-node-tls }
        # It outlasts the container, so a process that crashed can prove its disk and waits for no dead peer.
        - name: shm
          emptyDir: { medium: Memory, sizeLimit: 16Mi }
        # Only jcmd needs it.
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 200Gi }
