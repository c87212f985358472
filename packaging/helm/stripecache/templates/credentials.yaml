{{- if not .Values.credentials.secretName }}
{{- $existing := (lookup "v1" "Secret" .Release.Namespace (include "stripecache.secretName" .)).data | default dict }}
apiVersion: v1
kind: Secret
{{ include "stripecache.metadata" (list . "credentials") }}
data:
  {{- range list "node.secret" "admin.token" "write.token" "read.token" }}
  {{ . }}: {{ get $existing . | default (randAlphaNum 43 | b64enc) }}
  {{- end }}
{{- end }}
