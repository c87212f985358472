{{/* The prefix of all names. It leaves room for the suffixes within 63 characters. */}}
{{- define "stripecache.name" -}}
{{- if gt (len .Release.Name) 40 }}{{ fail "the release name must have at most 40 characters" }}{{ end }}
{{- .Release.Name }}
{{- end }}

{{/* Takes a list of the root context and a component. */}}
{{- define "stripecache.labels" -}}
app.kubernetes.io/name: stripecache
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* Takes the same list. */}}
{{- define "stripecache.metadata" -}}
metadata:
  name: {{ include "stripecache.name" (first .) }}-{{ last . }}
  namespace: {{ (first .).Release.Namespace | quote }}
  labels:
    {{- include "stripecache.labels" . | nindent 4 }}
{{- end }}

{{/* Converts a size such as 90GB or 1.5GiB. */}}
{{- define "stripecache.bytes" -}}
{{- $units := dict "MB" 1e6 "GB" 1e9 "TB" 1e12 "MiB" 1048576 "GiB" 1073741824 "TiB" 1099511627776 }}
{{- mulf (regexFind "^[0-9.]+" .) (get $units (regexFind "[A-Za-z]+$" .)) | int64 }}
{{- end }}

{{/* The container limit in bytes for a --memory. Socket buffers and page tables get 1/16 of it. */}}
{{- define "stripecache.memoryLimit" -}}
{{- div (mul (include "stripecache.bytes" .) 16) 15 | add 1048576 }}
{{- end }}

{{- define "stripecache.nodeMemoryLimit" -}}
{{- $minimum := include "stripecache.memoryLimit" .Values.node.memory }}
{{- $limit := $minimum }}
{{- with .Values.node.memoryLimit }}{{ $limit = include "stripecache.bytes" . }}{{ end }}
{{- if lt (int64 $limit) (int64 $minimum) }}
{{- fail (printf "node.memoryLimit must be at least %s bytes for a node.memory of %s" $minimum .Values.node.memory) }}
{{- end }}
{{- $limit }}
{{- end }}

{{- define "stripecache.anyHost" -}}
{{ ternary "[::]" "0.0.0.0" .Values.ipv6 }}
{{- end }}

{{/* Each controller has a Service of its own, so its address survives its pod. */}}
{{- define "stripecache.controllers" -}}
{{- range $index := until (int .Values.controller.replicas) }}
{{- if $index }},{{ end }}{{ include "stripecache.name" $ }}-controller-{{ $index }}.{{ $.Release.Namespace }}.svc:7400
{{- end }}
{{- end }}

{{/* The seeds of clients. The nodes' Service answers while no controller does. */}}
{{- define "stripecache.seeds" -}}
{{ include "stripecache.controllers" . }},{{ include "stripecache.name" . }}-node.{{ .Release.Namespace }}.svc:7401
{{- end }}

{{- define "stripecache.secretName" -}}
{{ .Values.credentials.secretName | default (printf "%s-credentials" (include "stripecache.name" .)) }}
{{- end }}

{{- define "stripecache.podSettings" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "stripecache.image" -}}
image: {{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{- define "stripecache.containerSettings" -}}
{{ include "stripecache.image" . }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Takes a list of the root context and a component. Prefers one pod on each host and zone. */}}
{{- define "stripecache.spread" -}}
topologySpreadConstraints:
{{- range $key := list "kubernetes.io/hostname" "topology.kubernetes.io/zone" }}
  - topologyKey: {{ $key }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels:
        {{- include "stripecache.labels" $ | nindent 8 }}
{{- end }}
{{- end }}

{{/* Takes the same list. */}}
{{- define "stripecache.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
{{ include "stripecache.metadata" . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "stripecache.labels" . | nindent 6 }}
{{- end }}

{{/* A daemon answers /live after at most 5 s. A restart of a node's container discards its memory. */}}
{{- define "stripecache.probes" -}}
startupProbe:
  httpGet: {path: /live, port: metrics}
  periodSeconds: 1
  timeoutSeconds: 6
  failureThreshold: 600
livenessProbe:
  httpGet: {path: /live, port: metrics}
  periodSeconds: 10
  timeoutSeconds: 6
  failureThreshold: 12
readinessProbe:
  httpGet: {path: {{ . }}, port: metrics}
  periodSeconds: 2
  timeoutSeconds: 6
  failureThreshold: 5
{{- end }}

{{/* The options with which a daemon or the command line connects to nodes and controllers. */}}
{{- define "stripecache.tlsArguments" -}}
- --tls={{ .Values.tls.mode }}
{{- with .Values.tls.serverName }}
- --tls-ca-file=/etc/stripecache/ca.crt
- {{ printf "--tls-server-name=%s" . | quote }}
{{- end }}
{{- end }}

{{- define "stripecache.certificateArguments" -}}
- --tls-certificate-file=/etc/stripecache/tls.crt
- --tls-key-file=/etc/stripecache/tls.key
{{- end }}

{{/* The options that nodes and controllers share. */}}
{{- define "stripecache.clusterArguments" -}}
- --controllers={{ include "stripecache.controllers" . }}
- --node-secret-file=/etc/stripecache/node.secret
- --admin-token-file=/etc/stripecache/admin.token
- --write-token-file=/etc/stripecache/write.token
- --read-token-file=/etc/stripecache/read.token
{{ include "stripecache.tlsArguments" . }}
{{- if .Values.tls.secretName }}
{{ include "stripecache.certificateArguments" . }}
{{- end }}
{{- end }}

{{/* The volume for /etc/stripecache. Takes a list of the root context, the names of the token files
that the pod needs, and the name of the Secret with its certificate, which may be empty. */}}
{{- define "stripecache.credentialsVolume" -}}
- name: credentials
  projected:
    defaultMode: 288  # 0440
    sources:
      - secret:
          name: {{ include "stripecache.secretName" (first .) | quote }}
          items:
            {{- range index . 1 }}
            - {key: {{ . }}, path: {{ . }}}
            {{- end }}
      {{- if (first .).Values.tls.serverName }}
      - secret:
          name: {{ required "tls.serverName requires tls.secretName" (first .).Values.tls.secretName | quote }}
          items: [{key: ca.crt, path: ca.crt}]
      {{- end }}
      {{- with last . }}
      - secret:
          name: {{ quote . }}
          items: [{key: tls.crt, path: tls.crt}, {key: tls.key, path: tls.key}]
      {{- end }}
{{- end }}

{{- define "stripecache.clusterCredentialsVolume" -}}
{{ include "stripecache.credentialsVolume" (list . (list "node.secret" "admin.token" "write.token" "read.token") .Values.tls.secretName) }}
{{- end }}

{{/* The environment of the command line, as in `kubectl exec`. */}}
{{- define "stripecache.adminEnvironment" -}}
- {name: STRIPECACHE_ADDRESS, value: {{ include "stripecache.seeds" . | quote }}}
- {name: STRIPECACHE_TOKEN_FILE, value: /etc/stripecache/admin.token}
- {name: STRIPECACHE_TLS, value: {{ quote .Values.tls.mode }}}
{{- if .Values.tls.serverName }}
- {name: STRIPECACHE_TLS_CA_FILE, value: /etc/stripecache/ca.crt}
- {name: STRIPECACHE_TLS_SERVER_NAME, value: {{ quote .Values.tls.serverName }}}
{{- end }}
{{- end }}
