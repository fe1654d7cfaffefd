{{/* Each template takes a dictionary with "root", the chart's context, and "role". */}}

{{- define "saltmarsh.labels" -}}
app.kubernetes.io/name: saltmarsh
app.kubernetes.io/instance: {{ .root.Release.Name }}
{{- with .role }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- end }}

{{/* The suffix of a wallet pod's name in DNS. A replica's identity is its address, so it advertises this name. */}}
{{- define "saltmarsh.walletDomain" -}}
{{ .root.Release.Name }}-wallet.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{/* Lists every replica's address with "port". */}}
{{- define "saltmarsh.walletAddresses" -}}
{{- range $index := until (int .root.Values.wallet.replicas) }}
{{- if $index }},{{ end }}{{ $.root.Release.Name }}-wallet-{{ $index }}.{{ include "saltmarsh.walletDomain" $ }}:{{ $.port }}
{{- end }}
{{- end }}

{{- define "saltmarsh.claimSpec" -}}
{{- $values := index .root.Values .role -}}
accessModes: [ReadWriteOnce]
resources:
  requests: {storage: {{ $values.storage | quote }}}
{{- with $values.storageClassName }}
storageClassName: {{ . }}
{{- end }}
{{- end }}

{{/* What the pods of a role and the formatting job have in common. */}}
{{- define "saltmarsh.podDefaults" -}}
{{- $values := index .root.Values .role -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.image.pullSecrets }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "saltmarsh.containerDefaults" -}}
image: {{ required "image.repository is required: build deploy/Containerfile, and name that image" .root.Values.image.repository }}:{{ .root.Values.image.tag | default .root.Chart.AppVersion }}
resources: {{ toJson (index .root.Values .role).resources }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* A node's pod template. It also takes "httpPort", "arguments" and "drainSeconds". */}}
{{- define "saltmarsh.podTemplate" -}}
{{- $values := index .root.Values .role -}}
metadata:
  labels: {{- include "saltmarsh.labels" . | nindent 4 }}
spec:
  {{- include "saltmarsh.podDefaults" . | nindent 2 }}
  terminationGracePeriodSeconds: {{ add 30 .drainSeconds }}
  affinity:
    podAntiAffinity:
      {{- if eq .role "bidder" }}
      # Only a bidder on another host can witness a gateway's bids.
      preferredDuringSchedulingIgnoredDuringExecution:
        - weight: 50
          podAffinityTerm:
            topologyKey: kubernetes.io/hostname
            labelSelector:
              matchLabels: {{- include "saltmarsh.labels" (dict "root" .root "role" "gateway") | nindent 16 }}
      {{- else }}
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- include "saltmarsh.labels" . | nindent 14 }}
      {{- end }}
  topologySpreadConstraints:
    {{- range $key := ternary (list "kubernetes.io/hostname" "topology.kubernetes.io/zone") (list "kubernetes.io/hostname") .root.Values.zones }}
    - topologyKey: {{ $key }}
      maxSkew: 1
      nodeTaintsPolicy: Honor
      # Bidders and gateways must be able to leave a zone that has failed.
      whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" (eq $.role "wallet") }}
      labelSelector:
        matchLabels: {{- include "saltmarsh.labels" $ | nindent 10 }}
    {{- end }}
  containers:
    - name: {{ .role }}
      {{- include "saltmarsh.containerDefaults" . | nindent 6 }}
      {{- if .root.Values.zones }}
      command:
        - sh
        - -c
        - exec saltmarsh "$@" --zone="${ZONE:?the pod has no label topology.kubernetes.io/zone, see docs/kubernetes.md}"
        - sh
      {{- else }}
      command: [saltmarsh]
      {{- end }}
      args:
        - {{ .role }}
        - --name=$(POD_NAME)
        - --host-id=$(NODE_NAME)
        - --data-dir=/var/lib/saltmarsh/data
        - --listen-host=$(POD_IP)
        - --http-port={{ .httpPort }}
        - --peer-port={{ add1 .httpPort }}
        - --https-certificate=/etc/saltmarsh/https/tls.crt
        - --https-key=/etc/saltmarsh/https/tls.key
        {{- range concat .arguments $values.options }}
        - {{ quote . }}
        {{- end }}
      env:
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
        - {name: SALTMARSH_SECRETS_DIR, value: /etc/saltmarsh/cluster}
        {{- if eq .role "wallet" }}
        - name: SALTMARSH_REPLICAS
          value: {{ include "saltmarsh.walletAddresses" (dict "root" .root "port" 7402) }}
        {{- else }}
        - name: SALTMARSH_WALLETS
          value: {{ include "saltmarsh.walletAddresses" (dict "root" .root "port" 7401) }}
        {{- end }}
        {{- range $values.env }}
        - {{ toJson . }}
        {{- end }}
      ports:
        - {name: https, containerPort: {{ .httpPort }}}
        - {name: peer, containerPort: {{ add1 .httpPort }}}
      startupProbe:
        httpGet: {scheme: HTTPS, port: https, path: /healthz}
        periodSeconds: 1
        failureThreshold: 300
      readinessProbe:
        httpGet: {scheme: HTTPS, port: https, path: /readyz}
        periodSeconds: 1
        failureThreshold: 2
      # /healthz depends on no other node, so an outage of the wallet restarts nothing.
      livenessProbe:
        httpGet: {scheme: HTTPS, port: https, path: /healthz}
        periodSeconds: 10
        timeoutSeconds: 5
        failureThreshold: 6
      volumeMounts:
        - {name: data, mountPath: /var/lib/saltmarsh}
        - {name: cluster, mountPath: /etc/saltmarsh/cluster, readOnly: true}
        - {name: https, mountPath: /etc/saltmarsh/https, readOnly: true}
        - {name: tmp, mountPath: /tmp}
  volumes:
    - {name: cluster, secret: {secretName: {{ .root.Values.secrets.cluster }}, defaultMode: 0440}}
    - {name: https, secret: {secretName: {{ .root.Values.secrets.https }}, defaultMode: 0440}}
    - {name: tmp, emptyDir: {}}
    {{- if eq .role "bidder" }}
    - {name: data, emptyDir: {}}
    {{- end }}
{{- end }}

{{/* The stateful set of the wallet or the gateways, and its headless service. It takes what the pod template does. */}}
{{- define "saltmarsh.statefulSet" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .root.Release.Name }}-{{ .role }}
  labels: {{- include "saltmarsh.labels" . | nindent 4 }}
spec:
  replicas: {{ (index .root.Values .role).replicas }}
  serviceName: {{ .root.Release.Name }}-{{ .role }}
  # A first pod is not ready without the others: a replica needs a quorum, and a restore needs every gateway.
  podManagementPolicy: Parallel
  # Load balancers and the other nodes need a moment to use a new pod, before the next one stops.
  minReadySeconds: 2
  selector:
    matchLabels: {{- include "saltmarsh.labels" . | nindent 6 }}
  template: {{- include "saltmarsh.podTemplate" . | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "saltmarsh.claimSpec" . | nindent 8 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .root.Release.Name }}-{{ .role }}
  labels: {{- include "saltmarsh.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "saltmarsh.labels" . | nindent 4 }}
  ports:
    - {name: https, port: {{ .httpPort }}}
{{- end }}
