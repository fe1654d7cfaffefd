{{- $role := dict "root" . "role" "gateway" }}
{{- $drainSeconds := .Values.gateway.drainGraceSeconds }}
{{- $arguments := list (printf "--drain-grace-ms=%d" (mul 1000 $drainSeconds)) }}
{{ include "saltmarsh.statefulSet" (merge (dict "httpPort" 7410 "arguments" $arguments "drainSeconds" $drainSeconds) $role) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-bid
  labels: {{- include "saltmarsh.labels" $role | nindent 4 }}
  annotations: {{ toJson .Values.gateway.service.annotations }}
spec:
  type: {{ .Values.gateway.service.type }}
  selector: {{- include "saltmarsh.labels" $role | nindent 4 }}
  ports:
    - {name: https, port: 7410}
