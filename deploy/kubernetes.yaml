# A relay of three nodes, one in each zone. docs/deploying.md has the steps.
# It is one StatefulSet, so that a rollout restarts one node at a time.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: driftwood
spec:
  replicas: 3 # or 6, or 9
  serviceName: driftwood-peers
  podManagementPolicy: Parallel # no node is ready until most have started
  selector:
    matchLabels: {app: driftwood}
  template:
    metadata:
      labels: {app: driftwood}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: driftwood}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: driftwood}
      containers:
        - name: driftwood
          image: registry.example.com/driftwood:latest # yours, built from the Dockerfile
          args: [serve]
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: DRIFTWOOD_ZONE # Kubernetes copies this label from the pod's machine
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - {name: DRIFTWOOD_DATA, value: /data}
            - {name: DRIFTWOOD_PLC_URL, value: "https://plc.directory"}
            - {name: DRIFTWOOD_LISTEN, value: ":2470"}
            - {name: DRIFTWOOD_CLUSTER_LISTEN, value: ":2471"}
            - {name: DRIFTWOOD_METRICS_LISTEN, value: ":2472"}
            - {name: DRIFTWOOD_ADVERTISE, value: "$(POD).driftwood-peers:2471"}
            - {name: DRIFTWOOD_JOIN, value: "driftwood-0.driftwood-peers:2471,driftwood-1.driftwood-peers:2471,driftwood-2.driftwood-peers:2471"}
          envFrom:
            - secretRef: {name: driftwood} # DRIFTWOOD_ADMIN_PASSWORD and DRIFTWOOD_CLUSTER_SECRET
          ports:
            - {name: public, containerPort: 2470}
            - {name: cluster, containerPort: 2471}
            - {name: metrics, containerPort: 2472}
          startupProbe:
            httpGet: {path: /livez, port: metrics}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe: # a Service with no ready pod serves nothing, so a stalled feed must not count
            httpGet: {path: "/readyz?exclude=feed", port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          resources: # see docs/sizing.md
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: memory, mountPath: /dev/shm}
      volumes:
        - name: memory # it outlasts the container, so that a restart goes on as after a pause
          emptyDir: {medium: Memory, sizeLimit: 32Mi}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec: # the storage class must bind with WaitForFirstConsumer, so that the disk follows the pod's zone
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
---
# The nodes' names, which must resolve before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: driftwood-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: driftwood}
  ports:
    - {name: public, port: 2470}
    - {name: cluster, port: 2471}
    - {name: metrics, port: 2472}
---
# For your ingress, which must not pass /admin on.
apiVersion: v1
kind: Service
metadata:
  name: driftwood
spec:
  selector: {app: driftwood}
  ports:
    - {name: public, port: 2470}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: driftwood
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: driftwood}
---
# It fails until all three nodes answer, and changes nothing once the cluster exists.
apiVersion: batch/v1
kind: Job
metadata:
  name: driftwood-init
spec:
  backoffLimit: 30
  ttlSecondsAfterFinished: 600
  template:
    spec:
      restartPolicy: OnFailure
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: registry.example.com/driftwood:latest
          args: [cluster, init, --url, "http://driftwood-0.driftwood-peers:2470"]
          envFrom:
            - secretRef: {name: driftwood}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
