# Three nodes. kubernetes-found.yaml founds their cluster, and docs/operate/deploy.md says how to make the image and the secrets.
apiVersion: v1
kind: Service
metadata:
  name: shoal
spec:
  selector: {app.kubernetes.io/name: shoal}
  ports:
    - {name: sql, port: 7400}
    - {name: http, port: 7401}
---
apiVersion: v1
kind: Service
metadata:
  name: shoal-nodes
spec:
  clusterIP: None
  # No node is ready until it has reached its peers by these names.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: shoal}
  ports:
    - {name: peer, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: shoal
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: shoal}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: shoal
spec:
  serviceName: shoal-nodes
  replicas: 3
  # The first pod cannot become ready alone.
  podManagementPolicy: Parallel
  # A rolling update ignores the budget, and would replace a sound pod beside one that is down. kubernetes-update does not.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: shoal}
  template:
    metadata:
      labels: {app.kubernetes.io/name: shoal}
    spec:
      # A service's SHOAL_* variables could be taken for flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 40
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        # Where files have no time of birth, a new owner or mode would make the folder look like a copy.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: shoal}
      containers:
        - name: shoal
          image: shoal
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # A later pod on the volumes of a drained one joins as a new node. As a variable, this does not stop release 0.6.0.
            - {name: SHOAL_POD, valueFrom: {fieldRef: {fieldPath: metadata.uid}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          args:
            - node
            - --keys=/keys
            - --dir=/data/shoal
            - --anchors=/anchors/shoal
            - --machine=$(MACHINE)
            - --sql=:7400
            - --http=:7401
            - --peer=:7402
            - --advertise-sql=$(POD).shoal-nodes.$(NAMESPACE).svc
            - --advertise-http=$(POD).shoal-nodes.$(NAMESPACE).svc
            - --advertise-peer=$(POD).shoal-nodes.$(NAMESPACE).svc
            - --join=shoal-0.shoal-nodes.$(NAMESPACE).svc:7402
            - --join=shoal-1.shoal-nodes.$(NAMESPACE).svc:7402
            - --join=shoal-2.shoal-nodes.$(NAMESPACE).svc:7402
          ports:
            - {name: sql, containerPort: 7400}
            - {name: http, containerPort: 7401}
            - {name: peer, containerPort: 7402}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 7401, path: /health}
            timeoutSeconds: 10
            failureThreshold: 12
          # This one probe rules both the budget and the Service.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 7401, path: /available}
            timeoutSeconds: 5
            periodSeconds: 5
          # See docs/operate/sizing.md. The node's memory budget follows the limit.
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: keys, mountPath: /keys, readOnly: true}
            - {name: data, mountPath: /data}
            - {name: anchors, mountPath: /anchors}
      volumes:
        - name: keys
          secret: {secretName: shoal-keys, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
    # This exposes a rollback of the data, so leave it out of snapshots and backups. Every write waits for its sync.
    - metadata: {name: anchors}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
