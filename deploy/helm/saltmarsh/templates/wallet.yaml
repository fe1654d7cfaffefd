{{- $role := dict "root" . "role" "wallet" }}
{{- $arguments := list "--raft-port=7402" (printf "--advertise-host=$(POD_NAME).%s" (include "saltmarsh.walletDomain" $role)) }}
{{ include "saltmarsh.statefulSet" (merge (dict "httpPort" 7400 "arguments" $arguments "drainSeconds" 0) $role) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-admin
  labels: {{- include "saltmarsh.labels" $role | nindent 4 }}
spec:
  selector: {{- include "saltmarsh.labels" $role | nindent 4 }}
  ports:
    - {name: https, port: 7400}
