{{- $role := dict "root" . "role" "bidder" }}
{{- $minReplicas := mul .Values.bidder.replicasPerGateway .Values.gateway.replicas }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-bidder
  labels: {{- include "saltmarsh.labels" $role | nindent 4 }}
spec:
  {{- if not .Values.bidder.autoscaling.enabled }}
  replicas: {{ $minReplicas }}
  {{- end }}
  strategy:
    rollingUpdate: {maxSurge: 25%, maxUnavailable: 0}
  selector:
    matchLabels: {{- include "saltmarsh.labels" $role | nindent 6 }}
  template: {{- include "saltmarsh.podTemplate" (merge (dict "httpPort" 7500 "arguments" list "drainSeconds" 0) $role) | nindent 4 }}
{{- if .Values.bidder.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ .Release.Name }}-bidder
  labels: {{- include "saltmarsh.labels" $role | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ .Release.Name }}-bidder}
  minReplicas: {{ $minReplicas }}
  maxReplicas: {{ .Values.bidder.autoscaling.maxReplicas }}
  # A gateway concentrates its requests on few bidders, so their mean CPU use does not show the demand.
  metrics:
    - type: External
      external:
        metric:
          name: saltmarsh_gateway_required_bidders
          selector:
            matchLabels: {release: {{ .Release.Name }}}
        target: {type: AverageValue, averageValue: "1"}
  behavior:
    scaleDown:
      policies:
        - {type: Percent, value: 10, periodSeconds: 15}
{{- end }}
