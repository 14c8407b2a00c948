# A cluster with one gateway on each node that has the label moorline=gateway. docs/containers.md has the steps.
apiVersion: v1
kind: ConfigMap
metadata:
  name: moorline
data:
  # The address that phones dial. The balancer must pass packets to the nodes without rewriting it.
  shared-address: 203.0.113.9
  # A number and the node's address for each gateway.
  gateways.txt: |
    1 10.0.0.1:4433
    2 10.0.0.2:4433
    3 10.0.0.3:4433
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: moorline
spec:
  selector:
    matchLabels: { app: moorline }
  # One at a time, and each must be in the cluster before the next leaves.
  updateStrategy:
    rollingUpdate: { maxUnavailable: 1 }
  minReadySeconds: 5
  template:
    metadata:
      labels: { app: moorline }
    spec:
      nodeSelector: { moorline: gateway }
      hostNetwork: true
      automountServiceAccountToken: false
      # Above --drain-timeout, and the minute more that overloaded siblings may get to confirm messages.
      terminationGracePeriodSeconds: 90
      securityContext: { fsGroup: 65534 }
      initContainers:
        - name: address
          image: busybox:1.37
          command: [ip, address, replace, "$(SHARED_ADDRESS)/32", dev, lo]
          env: &env
            - { name: SHARED_ADDRESS, valueFrom: { configMapKeyRef: { name: moorline, key: shared-address } } }
            - { name: NODE_ADDRESS, valueFrom: { fieldRef: { fieldPath: status.hostIP } } }
          securityContext:
            capabilities: { add: [NET_ADMIN] }
      containers:
        - name: gateway
          # Your own image, with moorline, sh, grep and cut.
          image: moorline:0.3.0
          workingDir: /etc/moorline
          command:
            - sh
            - -c
            - >-
              exec moorline gateway --listen 0.0.0.0:4433 --metrics "$NODE_ADDRESS:9100" --log-format json
              --secret-file keyring --state-dir "${STATE:-/run/moorline}/hints"
              --cluster --gateways gateways.txt --shared-address "$SHARED_ADDRESS"
              --id `cut -d '#' -f 1 gateways.txt | grep -wF "$NODE_ADDRESS:4433" | grep -o '^[[:space:]]*[0-9]*'`
          env: *env
          ports:
            - { name: quic, containerPort: 4433, protocol: UDP }
            - { name: metrics, containerPort: 9100 }
          livenessProbe:
            httpGet: { path: /healthz, port: metrics }
            timeoutSeconds: 5
          # The balancer has its own check of /readyz. This one is slow to fail, so that behind a Service phones still hear the drain.
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            periodSeconds: 2
            failureThreshold: 15
          resources:
            limits: { cpu: 4, memory: 3Gi }
          securityContext:
            runAsUser: 65534
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: files, mountPath: /etc/moorline }
            - { name: state, mountPath: /run/moorline }
      volumes:
        - name: files
          projected:
            defaultMode: 0440
            sources:
              - configMap: { name: moorline }
              - secret: { name: moorline }
        - name: state
          emptyDir: { medium: Memory }
