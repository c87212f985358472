{{- $name := include "stripecache.name" . }}
{{- $component := list . "controller" }}
{{- $etcd := .Values.controller.etcd }}
{{- if and (gt (int .Values.controller.replicas) 1) (not $etcd.endpoints) }}
{{- fail "more than one of controller.replicas requires controller.etcd.endpoints" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
{{ include "stripecache.metadata" $component }}
spec:
  replicas: {{ int .Values.controller.replicas }}
  serviceName: {{ $name }}-controller
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- include "stripecache.labels" $component | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "stripecache.labels" $component | nindent 8 }}
    spec:
      {{- include "stripecache.podSettings" . | nindent 6 }}
      {{- include "stripecache.spread" $component | nindent 6 }}
      nodeSelector: {{ toJson .Values.controller.nodeSelector }}
      tolerations: {{ toJson .Values.controller.tolerations }}
      containers:
        - name: controller
          {{- include "stripecache.containerSettings" . | nindent 10 }}
          args:
            - controller
            - --listen={{ include "stripecache.anyHost" . }}:7400
            - --advertise=$(POD_NAME).{{ .Release.Namespace }}.svc:7400
            - --metrics-listen={{ include "stripecache.anyHost" . }}:7410
            {{- if $etcd.endpoints }}
            - {{ printf "--etcd=%s" (join "," $etcd.endpoints) | quote }}
            - --etcd-prefix=/stripecache/{{ .Release.Namespace }}/{{ $name }}/
            {{- else }}
            - --state-file=/var/lib/stripecache/controller.state
            {{- end }}
            {{- if $etcd.secretName }}
            - --etcd-ca-file=/run/etcd/ca.crt
            - --etcd-cert-file=/run/etcd/tls.crt
            - --etcd-key-file=/run/etcd/tls.key
            {{- end }}
            {{- include "stripecache.clusterArguments" . | nindent 12 }}
            {{- range .Values.controller.extraArguments }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            {{- include "stripecache.adminEnvironment" . | nindent 12 }}
          ports:
            - {name: cache, containerPort: 7400}
            - {name: metrics, containerPort: 7410}
          # /ready fails while a group has no quorum, which must not block an update of the controller.
          {{- include "stripecache.probes" "/serving" | nindent 10 }}
          resources: {{ toJson .Values.controller.resources }}
          volumeMounts:
            - {name: credentials, mountPath: /etc/stripecache, readOnly: true}
            {{- if not $etcd.endpoints }}
            - {name: state, mountPath: /var/lib/stripecache}
            {{- end }}
            {{- if $etcd.secretName }}
            - {name: etcd, mountPath: /run/etcd, readOnly: true}
            {{- end }}
      volumes:
        {{- include "stripecache.clusterCredentialsVolume" . | nindent 8 }}
        {{- with $etcd.secretName }}
        - name: etcd
          secret: {secretName: {{ quote . }}, defaultMode: 288}  # 0440
        {{- end }}
  {{- if not $etcd.endpoints }}
  # The cache ends with the release, and a later installation must form a new cluster.
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete}
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.controller.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.controller.storage.size }}}
  {{- end }}
{{- range $index := until (int .Values.controller.replicas) }}
---
apiVersion: v1
kind: Service
{{ include "stripecache.metadata" (list $ (printf "controller-%d" $index)) }}
spec:
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $name }}-controller-{{ $index }}
  ports:
    - {name: cache, port: 7400}
{{- end }}
---
{{ include "stripecache.disruptionBudget" $component }}
