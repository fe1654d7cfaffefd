{{- range $role, $maxUnavailable := dict "wallet" 1 "gateway" 1 "bidder" "10%" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- include "saltmarsh.labels" (dict "root" $ "role" $role) | nindent 4 }}
spec:
  maxUnavailable: {{ $maxUnavailable }}
  selector:
    matchLabels: {{- include "saltmarsh.labels" (dict "root" $ "role" $role) | nindent 6 }}
{{- end }}
