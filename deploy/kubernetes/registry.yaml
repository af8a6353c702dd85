# Gives each pod its name. Servers must find each other before any of them can be ready.
apiVersion: v1
kind: Service
metadata:
  name: streamlift-registry
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: streamlift-registry }
  ports:
    - { name: native, port: 7300 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: streamlift-registry
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: streamlift-registry }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: streamlift-registry
spec:
  serviceName: streamlift-registry
  replicas: 3
  # After a cold start, no pod is ready until others run.
  podManagementPolicy: Parallel
  # A rolling update of such a set would take a pod while another is down. Evict the pods instead: see docs/operations/kubernetes.md.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: streamlift-registry }
  template:
    metadata:
      labels: { app: streamlift-registry }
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
            matchLabels: { app: streamlift-registry }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: streamlift-registry }
      containers:
        - name: registry
          image: streamlift
          args:
            - registry
            - run
            - --name=$(POD)
            - --data-dir=/var/lib/streamlift
            - --listen=0.0.0.0:7300
            - --http=0.0.0.0:7301
            - --registry=$(REGISTRY)
            - --tls=/etc/streamlift/tls
            - --advertise=$(POD).streamlift-registry:7300
            - --create=$(CREATE_REGISTRY)
          envFrom:
            - configMapRef: { name: streamlift }
            - configMapRef: { name: streamlift-first-start, optional: true }
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          ports:
            - { name: native, containerPort: 7300 }
            - { name: http, containerPort: 7301 }
          # Ready means that it votes and stores commands. There is no liveness probe, since a member may rightly wait for others for any time.
          readinessProbe:
            httpGet: { path: /readyz, port: http, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            requests: { cpu: "1", memory: 4Gi }
            # The heap is 40% of this. A limit on CPU would stall appends each time that it is reached.
            limits: { memory: 4Gi }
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
          secret: { secretName: streamlift-registry-tls }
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
          requests: { storage: 50Gi }
