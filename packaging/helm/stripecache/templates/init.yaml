{{- /* Not a hook, because `helm install --wait` runs those only after the nodes are ready. */}}
{{- if and .Values.cluster.initialize .Release.IsInstall }}
{{- $component := list . "init" }}
apiVersion: batch/v1
kind: Job
{{ include "stripecache.metadata" $component }}
spec:
  template:
    metadata:
      labels:
        {{- include "stripecache.labels" $component | nindent 8 }}
    spec:
      {{- include "stripecache.podSettings" . | nindent 6 }}
      restartPolicy: OnFailure
      nodeSelector: {{ toJson .Values.controller.nodeSelector }}
      tolerations: {{ toJson .Values.controller.tolerations }}
      containers:
        - name: init
          {{- include "stripecache.containerSettings" . | nindent 10 }}
          # A controller forgets the request when it restarts, and refuses it once a cluster exists.
          command:
            - sh
            - -c
            - |
              trap "exit 1" TERM
              until
                stripecache init --nodes {{ int .Values.node.count }} --parity {{ int .Values.cluster.parity }}
                {{- with .Values.cluster.groups }} --groups {{ int . }}{{ end }}
                timeout 10 stripecache status --wait
              do sleep 1; done
          env:
            {{- include "stripecache.adminEnvironment" . | nindent 12 }}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
            limits: {memory: 512Mi}
          volumeMounts:
            - {name: credentials, mountPath: /etc/stripecache, readOnly: true}
      volumes:
        {{- include "stripecache.credentialsVolume" (list . (list "admin.token") "") | nindent 8 }}
{{- end }}
