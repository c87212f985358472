{{- $name := include "stripecache.name" . }}
{{- $component := list . "node" }}
{{- $role := printf "stripecache:%s:%s" .Release.Namespace $name | quote }}
{{- if le (int .Values.node.count) (mul 2 .Values.cluster.parity) }}
{{- fail (printf "node.count is %v, but must exceed twice the cluster.parity of %v" .Values.node.count .Values.cluster.parity) }}
{{- end }}
apiVersion: apps/v1
kind: DaemonSet
{{ include "stripecache.metadata" $component }}
spec:
  selector:
    matchLabels:
      {{- include "stripecache.labels" $component | nindent 6 }}
  # With a surge, the new pod starts beside the old one, also after a deletion, and takes its memory.
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: {maxSurge: {{ .Values.node.maxSurge }}, maxUnavailable: 0}
  # No minReadySeconds: with a surge, the DaemonSet controller can miss its end for the last pod.
  template:
    metadata:
      labels:
        {{- include "stripecache.labels" $component | nindent 8 }}
    spec:
      {{- include "stripecache.podSettings" . | nindent 6 }}
      serviceAccountName: {{ $name }}-node
      priorityClassName: {{ quote .Values.node.priorityClassName }}
      terminationGracePeriodSeconds: {{ int .Values.node.terminationGracePeriodSeconds }}
      nodeSelector: {{ toJson .Values.node.hostSelector }}
      tolerations: {{ toJson .Values.node.tolerations }}
      initContainers:
        {{- if .Values.node.setDirectoryOwner }}
        - name: set-directory-owner
          {{- include "stripecache.image" . | nindent 10 }}
          command: [chown, "7400:7400", /var/lib/stripecache]
          workingDir: /
          securityContext:
            runAsNonRoot: false
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN]}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
            limits: {memory: 32Mi}
          volumeMounts:
            - {name: host, mountPath: /var/lib/stripecache}
        {{- end }}
        - name: read-topology
          {{- include "stripecache.containerSettings" . | nindent 10 }}
          command: [sh, -c, {{ .Files.Get "files/write-topology.sh" | toJson }}]
          env:
            - {name: HOST_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: RACK_LABEL, value: {{ quote .Values.node.rackLabel }}}
            - {name: ZONE_LABEL, value: {{ quote .Values.node.zoneLabel }}}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
            limits: {memory: 64Mi}
          volumeMounts:
            - {name: api, mountPath: /run/api, readOnly: true}
            - {name: topology, mountPath: /run/topology}
      containers:
        - name: node
          {{- include "stripecache.containerSettings" . | nindent 10 }}
          args:
            - node
            - --config=/run/topology/node.conf
            - --id=$(HOST_NAME)
            - --memory={{ .Values.node.memory }}
            - --listen={{ include "stripecache.anyHost" . }}:7401
            - --advertise={{ ternary "[$(POD_IP)]" "$(POD_IP)" .Values.ipv6 }}:7401
            - --metrics-listen={{ include "stripecache.anyHost" . }}:7411
            - --state-file=/var/lib/stripecache/node.membership
            - --handover-directory=/var/lib/stripecache
            {{- include "stripecache.clusterArguments" . | nindent 12 }}
            {{- range .Values.node.extraArguments }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: HOST_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: cache, containerPort: 7401}
            - {name: metrics, containerPort: 7411}
          {{- include "stripecache.probes" "/ready" | nindent 10 }}
          # The request covers what a handover needs beyond the reservation: a copy of the rows.
          resources:
            requests:
              cpu: {{ quote .Values.node.cpu }}
              memory: {{ div (include "stripecache.bytes" .Values.node.memory) 64 | add 16777216 | quote }}
            limits:
              memory: {{ include "stripecache.nodeMemoryLimit" . | quote }}
          volumeMounts:
            - {name: host, mountPath: /var/lib/stripecache}
            - {name: topology, mountPath: /run/topology, readOnly: true}
            - {name: credentials, mountPath: /etc/stripecache, readOnly: true}
      volumes:
        - name: host
          hostPath:
            path: {{ printf "%s/%s/%s" .Values.node.hostDirectory .Release.Namespace $name | quote }}
            type: DirectoryOrCreate
        - name: topology
          emptyDir: {}
        - name: api
          projected:
            sources:
              - serviceAccountToken: {path: token, expirationSeconds: 600}
              - configMap:
                  name: kube-root-ca.crt
                  items: [{key: ca.crt, path: ca.crt}]
        {{- include "stripecache.clusterCredentialsVolume" . | nindent 8 }}
---
apiVersion: v1
kind: Service
{{ include "stripecache.metadata" $component }}
spec:
  clusterIP: None
  selector:
    {{- include "stripecache.labels" $component | nindent 4 }}
  ports:
    - {name: cache, port: 7401}
---
apiVersion: v1
kind: ServiceAccount
{{ include "stripecache.metadata" $component }}
automountServiceAccountToken: false
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $role }}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ $role }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $role }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}-node, namespace: {{ quote .Release.Namespace }}}
