# Three founding nodes; pods beyond the third join them. A node's id is its pod's ordinal plus 1.
#
#   raftsearch create-credentials credentials --host raftsearch --host raftsearch.default.svc
#   kubectl create secret generic raftsearch-credentials --from-file=credentials/node
#   kubectl apply -f deploy/kubernetes.yaml
apiVersion: v1
kind: Service
metadata:
  name: raftsearch
spec:
  selector: { app: raftsearch }
  ports: [{ name: https, port: 7701 }]
---
apiVersion: v1
kind: Service
metadata:
  name: raftsearch-peers
spec:
  clusterIP: None
  # Nodes must find each other before they are ready.
  publishNotReadyAddresses: true
  selector: { app: raftsearch }
  ports: [{ name: peer, port: 7801 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: raftsearch
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: raftsearch }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: raftsearch
spec:
  serviceName: raftsearch-peers
  replicas: 3
  # The founders become ready only together.
  podManagementPolicy: Parallel
  # A node is ready once its replicas have caught up. This delay lets its leaderships return before the next one stops.
  minReadySeconds: 10
  selector:
    matchLabels: { app: raftsearch }
  template:
    metadata:
      labels: { app: raftsearch }
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: raftsearch }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: raftsearch }
      containers:
        - name: raftsearch
          image: raftsearch # replace with the image that you built from deploy/Dockerfile
          command:
            - sh
            - -ec
            - |
              id=`expr "${HOSTNAME##*-}" + 1`
              peers=raftsearch-peers:7801
              [ -z "$ZONE" ] || export RAFTSEARCH_ZONE="$ZONE"
              if [ "$id" -le 3 ]; then
                exec raftsearch node --id "$id" \
                  --initial-cluster "1=raftsearch-0.$peers,2=raftsearch-1.$peers,3=raftsearch-2.$peers"
              fi
              exec raftsearch node --id "$id" --advertise-addr "$HOSTNAME.$peers" \
                --join "raftsearch-0.$peers,raftsearch-1.$peers,raftsearch-2.$peers"
          env:
            - { name: RAFTSEARCH_DATA_DIR, value: /var/lib/raftsearch/node }
            - { name: RAFTSEARCH_CREDENTIALS, value: /etc/raftsearch/credentials }
            - { name: RAFTSEARCH_LOG_FORMAT, value: json }
            # Kubernetes 1.35 and later copy this label from the pod's machine. Without it, the node has no zone.
            - name: ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
          lifecycle:
            # The Service removes a pod while it stops, so the node serves until no request is routed to it.
            preStop:
              exec: { command: [sleep, "5"] }
          ports:
            - { name: https, containerPort: 7701 }
            - { name: peer, containerPort: 7801 }
          startupProbe:
            httpGet: { path: /health, port: https }
            failureThreshold: 60
          readinessProbe:
            httpGet: { path: /ready, port: https }
          resources:
            requests: { cpu: "2", memory: 8Gi }
            limits: { memory: 8Gi } # the node budgets this, instead of the memory of its host
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
            readOnlyRootFilesystem: true
          volumeMounts:
            - { name: data, mountPath: /var/lib/raftsearch }
            - { name: credentials, mountPath: /etc/raftsearch/credentials, readOnly: true }
      volumes:
        - name: credentials
          secret: { secretName: raftsearch-credentials, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
