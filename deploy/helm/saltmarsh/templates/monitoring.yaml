{{- if .Values.monitoring.enabled }}
{{- $labels := merge (include "saltmarsh.labels" (dict "root" .) | fromYaml) .Values.monitoring.labels }}
{{- $serverName := .Values.monitoring.serverName | default (printf "%s-admin.%s.svc" .Release.Name .Release.Namespace) }}
# The two jobs of deploy/prometheus.yml, whose names the alerts use.
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson $labels }}
spec:
  selector:
    matchLabels: {{- include "saltmarsh.labels" (dict "root" .) | nindent 6 }}
  podMetricsEndpoints:
    {{- range $job, $path := dict "saltmarsh" "/metrics" "saltmarsh-health" "/healthz/metrics" }}
    - port: https
      scheme: https
      path: {{ $path }}
      interval: 15s
      tlsConfig:
        serverName: {{ $serverName }}
        ca: {secret: {name: {{ $.Values.secrets.https }}, key: ca.crt}}
      relabelings:
        - {targetLabel: job, replacement: {{ $job }}}
        - {targetLabel: release, replacement: {{ $.Release.Name }}}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
      {{- if eq $job "saltmarsh" }}
      authorization:
        credentials: {name: {{ $.Values.monitoring.tokenSecret }}, key: token}
      metricRelabelings:
        - sourceLabels: [__name__]
          regex: saltmarsh_(bidder_ready|gateway_ready|receipt_log_failed|wallet_connections|wallet_has_leader|wallet_is_leader)
          action: drop
      {{- else }}
      metricRelabelings:
        - {targetLabel: job, replacement: saltmarsh}
      {{- end }}
    {{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson $labels }}
spec: {{- .Files.Get "alerts.yml" | nindent 2 }}
{{- end }}
