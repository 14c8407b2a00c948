# A cluster (docs/cluster.md) with one gateway on each node that has the label moorline=gateway.
#
# Put your image and the shared address in this file. Have a balancer send that address to those nodes, with a check of
# /readyz on port 9100. Then:
#
#     kubectl create secret generic moorline --from-file=cert.pem --from-file=key.pem --from-file=keyring
#     kubectl label nodes NODE... moorline=gateway
#     kubectl apply -f deploy/kubernetes.yml
#     kubectl exec daemonset/moorline -- moorline cluster init 127.0.0.1:4433 --secret-file keyring    # once, and keep the ID
#
# To scale, label and unlabel nodes. If a node dies for good, run `moorline cluster remove` for its gateway.
# To deploy, or to apply a new keyring, run `kubectl rollout restart daemonset/moorline`.
apiVersion: v1
kind: ConfigMap
metadata:
  name: moorline
data:
  # The address that phones dial. The balancer must pass packets to the nodes without rewriting it.
  shared-address: 203.0.113.9
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: moorline
spec:
  selector:
    matchLabels: { app: moorline }
  # One at a time, and each must be ready before the next leaves.
  updateStrategy:
    rollingUpdate: { maxUnavailable: 1 }
  minReadySeconds: 5
  template:
    metadata:
      labels: { app: moorline }
    spec:
      nodeSelector: { moorline: gateway }
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      # A gateway exits within 85 s, unless that would lose rooms' messages or logs. Then it waits for the cluster to be mended.
      terminationGracePeriodSeconds: 3600
      securityContext: { fsGroup: 65534 }
      initContainers:
        - name: address
          image: busybox:1.37
          command: [ip, address, replace, "$(SHARED_ADDRESS)/32", dev, lo]
          env: &env
            - { name: SHARED_ADDRESS, valueFrom: { configMapKeyRef: { name: moorline, key: shared-address } } }
            - { name: NODE_ADDRESS, valueFrom: { fieldRef: { fieldPath: status.hostIP } } }
            # Empty where Kubernetes does not copy this label from the node. Then make a DaemonSet for each zone.
            - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
            - { name: SEEDS, value: "moorline-seeds:4433" }
            - { name: STATE, value: /var/lib/moorline }
          securityContext:
            capabilities: { add: [NET_ADMIN] }
        # The kubelet makes a host's directory for root.
        - name: state
          image: busybox:1.37
          command: [install, -d, -o, "65534", -g, "65534", -m, "0700", "$(STATE)"]
          env: *env
          volumeMounts:
            - { name: state, mountPath: /var/lib/moorline }
      containers:
        - name: gateway
          # Your own image, with moorline on its path.
          image: moorline:0.3.0
          workingDir: /etc/moorline
          command:
            - moorline
            - gateway
            - --listen=0.0.0.0:4433
            - --metrics=$(NODE_ADDRESS):9100
            - --log-format=json
            - --secret-file=keyring
            - --state-dir=$(STATE)
            - --cluster
            - --join=$(SEEDS)
            - --advertise=$(NODE_ADDRESS):4433
            - --zone=$(ZONE)
            - --shared-address=$(SHARED_ADDRESS)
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
            - { name: state, mountPath: /var/lib/moorline }
      volumes:
        - name: files
          secret: { secretName: moorline, defaultMode: 0440 }
        # The gateway's number and its votes stay with the node.
        - name: state
          hostPath: { path: /var/lib/moorline, type: DirectoryOrCreate }
---
# Its name stands for every gateway. Those that are not ready count too, since none is before they have found each other.
apiVersion: v1
kind: Service
metadata:
  name: moorline-seeds
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: moorline }
  ports:
    - { name: quic, port: 4433, protocol: UDP }
