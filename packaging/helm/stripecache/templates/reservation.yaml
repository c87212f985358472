{{- /*
An idle pod beside each node. It holds the node's memory request, which the scheduler would otherwise
count twice during a handover. It is ready while that node is, so its disruption budget paces the
drains of hosts, which ignore the pods of a DaemonSet.
*/}}
{{- $component := list . "reservation" }}
{{- $limit := include "stripecache.nodeMemoryLimit" . | quote }}
apiVersion: apps/v1
kind: Deployment
{{ include "stripecache.metadata" $component }}
spec:
  replicas: {{ int .Values.node.count }}
  selector:
    matchLabels:
      {{- include "stripecache.labels" $component | nindent 6 }}
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 25%}
  template:
    metadata:
      labels:
        {{- include "stripecache.labels" $component | nindent 8 }}
    spec:
      {{- include "stripecache.podSettings" . | nindent 6 }}
      priorityClassName: {{ quote .Values.node.priorityClassName }}
      nodeSelector: {{ toJson .Values.node.hostSelector }}
      tolerations: {{ toJson .Values.node.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  {{- include "stripecache.labels" $component | nindent 18 }}
      containers:
        - name: reservation
          {{- include "stripecache.containerSettings" . | nindent 10 }}
          command: [sh, -c, "trap exit TERM; sleep infinity & wait"]
          readinessProbe:
            exec:
              command:
                - curl
                - --silent
                - --show-error
                - --fail
                - --max-time
                - "6"
                - http://{{ include "stripecache.name" . }}-reservation.{{ .Release.Namespace }}.svc:7411/ready
            periodSeconds: 5
            timeoutSeconds: 7
            failureThreshold: 2
          resources:
            requests: {cpu: 10m, memory: {{ $limit }}}
            limits: {memory: {{ $limit }}}
---
# Leads to the node on the caller's own host.
apiVersion: v1
kind: Service
{{ include "stripecache.metadata" $component }}
spec:
  internalTrafficPolicy: Local
  selector:
    {{- include "stripecache.labels" (list . "node") | nindent 4 }}
  ports:
    - {name: probes, port: 7411}
---
{{ include "stripecache.disruptionBudget" $component }}
