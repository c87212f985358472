{{- $redis := dict "command" "gateway" "values" .Values.gateway "port" 6379 "metricsPort" 7412 }}
{{- $s3 := dict "command" "s3-gateway" "values" .Values.s3Gateway "port" 9000 "metricsPort" 7413 }}
{{- range list $redis $s3 }}
{{- if .values.replicas }}
{{- $component := list $ .command }}
{{- /* The host cache takes an eighth of --memory, beside it. */}}
{{- $limit := div (mul (include "stripecache.memoryLimit" .values.memory) 9) 8 | add 67108864 | quote }}
---
apiVersion: apps/v1
kind: Deployment
{{ include "stripecache.metadata" $component }}
spec:
  replicas: {{ int .values.replicas }}
  selector:
    matchLabels:
      {{- include "stripecache.labels" $component | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "stripecache.labels" $component | nindent 8 }}
    spec:
      {{- include "stripecache.podSettings" $ | nindent 6 }}
      {{- include "stripecache.spread" $component | nindent 6 }}
      nodeSelector: {{ toJson .values.nodeSelector }}
      tolerations: {{ toJson .values.tolerations }}
      containers:
        - name: {{ .command }}
          {{- include "stripecache.containerSettings" $ | nindent 10 }}
          args:
            - {{ .command }}
            - --listen={{ include "stripecache.anyHost" $ }}:{{ .port }}
            - --metrics-listen={{ include "stripecache.anyHost" $ }}:{{ .metricsPort }}
            - --memory={{ .values.memory }}
            - --address={{ include "stripecache.seeds" $ }}
            - --token-file=/etc/stripecache/write.token
            - --write-token-file=/etc/stripecache/write.token
            - --read-token-file=/etc/stripecache/read.token
            {{- include "stripecache.tlsArguments" $ | nindent 12 }}
            {{- if .values.tlsSecretName }}
            {{- include "stripecache.certificateArguments" $ | nindent 12 }}
            {{- end }}
            {{- range .values.extraArguments }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: gateway, containerPort: {{ .port }}}
            - {name: metrics, containerPort: {{ .metricsPort }}}
          {{- include "stripecache.probes" "/ready" | nindent 10 }}
          # Serves until the Service has stopped sending connections.
          lifecycle:
            preStop:
              exec: {command: [sleep, "5"]}
          resources:
            requests: {cpu: {{ quote .values.cpu }}, memory: {{ $limit }}}
            limits: {memory: {{ $limit }}}
          volumeMounts:
            - {name: credentials, mountPath: /etc/stripecache, readOnly: true}
      volumes:
        {{- include "stripecache.credentialsVolume" (list $ (list "write.token" "read.token") .values.tlsSecretName) | nindent 8 }}
---
apiVersion: v1
kind: Service
{{ include "stripecache.metadata" $component }}
spec:
  type: {{ .values.serviceType }}
  selector:
    {{- include "stripecache.labels" $component | nindent 4 }}
  ports:
    - {name: gateway, port: {{ .port }}}
---
{{ include "stripecache.disruptionBudget" $component }}
{{- end }}
{{- end }}
