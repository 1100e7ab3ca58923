# The job that founds the cluster of kubernetes.yaml. Create it once: if three pods had lost their volumes, it would found an empty one.
# It fails until all three pods are waiting, and changes nothing if one of them is in a cluster.
apiVersion: batch/v1
kind: Job
metadata:
  name: shoal-found
spec:
  backoffLimit: 100
  ttlSecondsAfterFinished: 60
  template:
    spec:
      restartPolicy: OnFailure
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: found
          image: shoal
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
          args:
            - found
            - --keys=/keys
            - --peer=shoal-0.shoal-nodes.$(NAMESPACE).svc:7402
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: keys, mountPath: /keys, readOnly: true}
      volumes:
        - name: keys
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: shoal-keys}
              - secret: {name: shoal-admin}
